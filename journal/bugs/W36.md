# W36: a moved slave's read key came back after a hand-over

**Found by** a model testing the delivery of keys. The slave's next request no longer finished a key that had been fetched from its former home.

**Cause.** A new run dropped its guests, so evidence found no key and the holders were not told. See [W4](W4.md).

**Fix.** The home that fetched a key stores its **visit**: whether it took one path, was sent, was read under a token or is finished. Later runs add evidence to that.
It repeats the visit to each holder until that has stored it too. A first fix tried for only 10 s, with no answer, so holders that were down missed it. A second gave up after this node's key lifetime, which a holder's key can outlast.

**Cost.** A record for each such key, and a sync at each holder. A crash within 0.2 s of the evidence still loses that, as for any key.

**Tests.** `evidence_counts_after_the_new_home_has_handed_over` in `crates/lab/sim/tests/scripted/delivery/moved.rs`, and `holders_that_were_down_hear_…` in `visits.rs` beside it.
