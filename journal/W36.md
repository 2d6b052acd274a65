# W36: a moved slave's read key came back after a hand-over

**Found by** a model testing the delivery of keys. The slave's next request no longer finished a key that had been fetched from its former home.

**Cause.** A new run dropped its guests, so evidence found no key and the holders were not told. See [W4](W4.md).

**Fix.** A guest that was sent keeps its record, without the key, for a key's lifetime. Later runs pass evidence for it to the holders.

**Cost.** This is a fix in part. The holders do not acknowledge the news, and it is tried for only 10 s. If all of them miss it, or the new home stops within 0.2 s of the evidence, the key can come again as a marked repeat.

**Test.** `evidence_counts_after_the_new_home_has_handed_over` in `crates/lab/sim/tests/scripted/delivery/moved.rs`.
