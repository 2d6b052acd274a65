# The core: one overload and one long run

A model tested the release build of 0.3.0, as separate processes on two cores. It found no new bug. Each test ran once, so this is weak evidence.

## A long run

An outside recorder ran its plan `seldom` with seed 9001: 60 pairs that ask rarely, and one fault about every 45 s, drawn from kills, stops, pauses, empty disks and moves.
It was planned for 1,500 s and stopped early, so the last collections and the check of the trails did not run. These counts are for the first 787 s. Time was not judged.

| Checked | Count |
|---|---|
| Tries | 11,012 |
| Keys issued | 6,061 |
| Comparisons of a key at both ends | 6,195 |
| Repeats of `enc_keys` | 369 |
| Keys held across a kill or a lost disk | 40 |
| Keys sought in files 5 s after one was read | 1,341 |

Besides the incomplete record, the checker reported only C17, 16 times: a slave lost a key by dropping a reply and reusing its connection.
The [manual](../../docs/api.md#lost-replies) makes that exception, and the brief does not.

## An overload with a backlog

On four nodes, 120 connections of 40 pairs asked for batches of 64 keys for 4 s. Of 3,968 calls, 269 got `overloaded`. The rest got 236,736 keys, with no ID or key twice.
The master's node was then killed. The slaves collected all 3,699 batches at the first try, with the same bytes.

## Leads

| Lead | Verdict |
|---|---|
| Uncollected keys after an overload | Not reproduced. This overload was short and mild, and no slave collected during it. The drills were not run again. |
| 503 while the master's node is down | Not reproduced without recovery nodes. Still open with them, which is where it was seen. |
| A batch over `quota_keys` counts as one key | Read, not run. It is no way past the quota: `Pairs::exceeds_quota` counts the whole batch. Only `Pairs::on_refused` uses 1, for the alarm and the list of full quotas. |
| A crash may lose `rolled-back` | Read in part, not run, and plausible. The engine submits `Job::NoteRollback` as a job of its own when the alarm rises, apart from any commit. Try slow syncs on an old disk, and a kill as the alarm is logged. |

## Not tried

L9, link key's single use, timers over 13 minutes, and overloads or backlogs with standbys, recovery nodes or lost disks.
