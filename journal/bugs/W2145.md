# W2145: overlapping calls of one pair could be answered out of order as the recorder changes

If a node with no standby loses its recorder while several of a pair's calls with an `Idempotency-Key` wait, a later call's higher ID can leave just before theirs. A master that waits for each reply is not affected.

**Found by** the fault search, in seed 10996716277788, whose syncs take 60 ms. The seed passes at `9f06c6ed`, whose timing differs, so it is not known whether [the commit order](../decisions/commit-order.md) brought this.

**How it showed.** Two calls took keys just as the recorder was cut off. A third came 16 ms later. It was answered at 23.588 s, and the two at 23.598 s, with lower IDs. All three were outstanding together.

**Cause,** from the trace and by reading. A call with a token joined its pair's queue only if the node lacked a second member as it took its keys. The first two had not, so the third was behind nothing. They then waited for a commit one later than the third's.

**Fix.** Every call that rests on facts joins its pair's queue, since it may have to tell them again.

**Cost.** Two map entries for each call with a token while it waits. That was not timed.

**Tests.** `overlapping_calls_with_tokens_get_rising_ids_across_a_change_of_recorder` in `crates/lab/sim/tests/scripted/recorders.rs` makes a call every 16 ms from when the recorder is cut off. It must also fail with the planted bug `PassTokens`, which takes the fix out.
`overlapping_calls_get_rising_ids_across_a_change_of_recorder` in `crates/lab/sim/tests/search.rs` pins the seed.

A sweep tried four gaps between calls, from 7 to 33 ms, and six moments for the cut. An earlier script had shown nothing in 120 runs.

| Syncs | Runs out of order without the fix | With it |
|---|---|---|
| 1, 15 and 60 ms | 0 of 72 | 0 |
| 25 ms | 11 of 24 | 0 |
| 40 ms | 16 of 24 | 0 |
