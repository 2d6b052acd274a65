# S2212: a pair within a site got no keys if its keepers were far and slow, and its recorder was near

**Found by** the fault search, in seed 10996616278876.

**How it showed.** Both of a node's neighbours were 150 ms away, every sync took 50 ms, and its recorder was near. All 160 calls of its two pairs from 20 s on were refused as `overloaded`.

**Cause.** A reply waits until one keeper has synced the key's deposit, which took 200 ms of a call's 190. A refused call's work [serves its next try](L1541.md), but only if the recorder was far. So each try began anew. A call with a token was not affected, since the token keeps its keys.

**Fix.** That work is also kept if each of the key's keepers is 75 ms away or more.

**What is left.** First tries are still refused there, as in [P531](P531.md). In the test one call in three is served, and none without the fix.

**Tests.** `a_next_try_with_no_token_is_served_if_the_recorder_is_near` in `crates/lab/sim/tests/scripted/far_retries.rs`, and the seed in `crates/lab/sim/tests/search.rs`.
