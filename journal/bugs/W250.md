# W250: a moved pair's call overtook one that waited for its keepers

**Found by** the fault search, in seed 34004307. No release had it.

**Cause.** Only calls within the node queued behind a [deposit](../decisions/deposits.md). Once the slave had moved, the pair's next reply left first, so its IDs fell.

**Fix.** A call within the node joins its pair's one queue of replies.

**Test.** `no_later_call_of_the_pair_overtakes_one_that_waits_for_its_keepers` in `crates/lab/sim/tests/scripted/keepers/deposits.rs`.
