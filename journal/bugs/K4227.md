# K4227: after restarts and old disks, a key can take a longer lifetime that had ended before its issue

**Known issue.** Keys with a lifetime of 6 s took one of 30 s. They go only to their own slave. It is far past the fault budget.

**Found by** the fault search, on seed 4398144311150. A model traced the events, but did not find the cause.

**Promise.** KEY21: a fall holds for later keys.

**How it shows.** The lifetime is 30 s for a while, then 2, 12 and 6. Node 1 issues a key at 36.0 s, and every node restarts 0.5 s later. At 37.4 s the key's destination and its recorder go back to disks from 32 s. The destination then names 30 s as its longest lifetime. At 55.2 s node 1 sends it the key again, with a lifetime of 30 s.

**Cause.** Not found. The key probably takes the longest lifetime of its stock in place of its deed's, as in [K3803](K3803.md).

**Test.** `a_seed_of_k4227_still_gives_a_key_a_lifetime_that_had_ended` in `crates/lab/sim/tests/search.rs`, expected to fail.
