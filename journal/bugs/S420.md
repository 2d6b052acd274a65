# S420: on far, lossy lines, a pair that asks for the largest batches gets none

If a site's lines are far and lossy, a pair that asks for the largest batches could go without keys for as long as that lasts. Other pairs there lose about half of their calls meanwhile.

**Found by** the fault search, in a few seeds in a thousand with poor lines.

**Causes.** Four seeds were traced, all with no standby.

| Cause | Seeds | State |
|---|---|---|
| A leader asked for a confirmation each millisecond, with room for 64, so a recorder 150 ms away was soon asked for none | Two showed it | Fixed: it spreads 32 over the round trip |
| At 60 or 150 ms and 1% loss, the recorder stays a second or more behind. Calls go on taking keys, and the deeds of those that are refused keep the line full. | 8796113026338, 8796127022596, 8796127024024 | Eased: another pair gets the 50 of 100 calls that the test wants. It got 49 before the fix of P1223, so that may be chance. In the second seed, a pair that asks for 128 keys within its site still got none. |
| One pair refuses single-path keys, so none is bound ahead for another in its stock, whose calls then need two round trips | 8796127023279 | Fixed, as [S88](S88.md) |

**Fix.** For 10 s after a far recorder's confirmations have [twice](P1223.md) come too late for any call, a batch takes keys only while fewer than 128 of other batches are unconfirmed. It gives way to no lower class, nor to a larger batch. Single keys never wait.

**The last seed** was 8796127022596. At `a7ea154d` none of that pair's 198 calls after the last fault was served, on any try. Since a refused call's work serves its next try ([L1541](L1541.md)), it is served on a third or fourth try, but only 2 calls of 29 were. First tries are still refused, as [P531](P531.md) says.

A script measures it with no fault: batches of 128 within a site that is 150 ms from the rest, each tried up to four times.

| A batch every | Served with no loss | With 1% |
|---|---|---|
| 600 ms | 34 of 34 | 31 of 34 |
| 300 ms | 66 of 67 | 48 of 67 |
| 100 ms | 40 of 200 | 31 of 200 |

So such a pair gets about two batches a second, and no longer none. None of 1,200 fresh seeds with poor lines showed the bug.

**Cost.** Meanwhile batches get about 128 keys for each round trip, and the rest are refused as `overloaded`.

**Tests.** `a_busy_site_is_served_though_its_recorder_is_far` and `large_batches_leave_a_lossy_line_to_the_recorder_to_other_pairs` in `crates/lab/sim/tests/scripted/bad_lines.rs`. `most_of_the_largest_batches_…` in `far_retries.rs` has the first row. The last seed is in `crates/lab/sim/tests/search.rs`.
