# P50: `demo` had no slack

**Found by** a model that ran it on a busy virtual machine with syncs of 1 to 3 ms. It missed 39% to 70% of its rekeys on 8 cores, and 4% on 32.

**Cause.** It chose its load from a table, by the number of cores.

**Fix.** During the head start the real pairs rekey at ever heavier loads, for 1.5 s each. A load is carried if 99% of its rekeys are served within 25 ms. The run takes half of the heaviest that was carried, up to the full load, or 0.5% if none was.
The run's judge is unchanged. The rehearsal's keys are checked too, and any violation but a hung call fails the run.

**Not taken.** A model of spare CPU and sync time would go stale with each change of the node's cost, as the table did.

**What failed.** One hiccup in a step can cut a run to 0.5%, so a slow step was given a second try, with a limit of 50 ms. Two of four such runs failed, both just after the kill: one rekey was late on two cores at 10%, and four at 25% on four busy cores with 3 ms syncs.
The second try was dropped, and the limit halved.

**Limit.** Work that begins after the head start is not foreseen, beyond the slack.

**Test.** Those in `crates/lab/drill/src/rehearsal.rs` cover the choice. The runs below were made once each, on a shared 32-core machine where builds kept most cores busy. All had the limit of 50 ms, so the limit of 25 ms has yet to be shown.

| Cores | Sync | Second try | Load chosen | Missed | Longest wait, ms |
|---|---|---|---|---|---|
| 2 | In memory | No | 0.5% | 0 | 77 |
| 4 | In memory | No | 25% | 0 | 85 |
| 4, up to a third taken | 3 ms | No | 10% | 0 | 145 |
| 2 | 3 ms | Yes | 2% | 0 | 138 |
| 4 | 0.5 ms | Yes | 10% | 0 | 119 |
| 2 | In memory | Yes | 10% | **1** | 220 |
| 4, up to a third taken | 3 ms | Yes | 25% | **4** | 257 |
