# W2320: the search sent a moved slave's call to a copy whose daemon would not admit it

**Found by** [the last check's seeds](../reviews/last-check-seeds-0.5.0.md), 5499758139059 and 40684130227891, as a final 401 for a good key.

**Cause,** traced by a model studying the seeds. The fault was the search's. The call went to a *second copy* that lacked the move, and a daemon admits no slave that it takes to live elsewhere. The search guarded its other calls so, but not `call_copy`. A standby that has a move before its partner already waits, by `Follow::known_to`.

**Fix.** The search calls a copy only for a slave that the copy would admit.

**Test.** `the_seeds_of_w2320_k2322_k2401_and_s2423_pass`, in `crates/lab/sim/tests/search.rs`.
