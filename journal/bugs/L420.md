# L420: a recovery node was retired with the last wraps

**Found by** a model, while it mended [S350](S350.md).

**How it showed.** After a site was lost for good, `retire-node` let its recovery node go with the only wraps of 39 waiting keys between the site's applications.
Once that was mended, a keeper with no applications could still be retired with their pads.

**Cause.** A node's holdings left out the wraps that it had from a lost site. And only a site said which of its keepers' keys were pads, so none was once it had retired.

**Fix.** A recovery node counts a lost site's wraps and pads, as the site did. It leaves, by `retire-node` or `replace`, only once those keys are finished or the site serves again.
A node that holds a retired node's keys first asks each home of that node's applications whether any is a pad.

**A lost disk at the recovery node** takes its masks, and it fetches the wraps again. If it is the recorder too, see [W430](W430.md).

| The site | Its waiting keys |
|---|---|
| Was cut off or stopped | Get 503 until it is back, and are then collected. That needed [S421](S421.md). |
| Was destroyed | The same, once it is replaced, since its bundle has `mask.key`. That is two bad machines, so it is more than the fault budget promises. |
| Was destroyed, and is retired | Are lost, like any key whose two nodes have lost their disks. That is past the budget. |

**Tests.** `no_node_leaves_with_the_last_wraps_or_pads_of_a_lost_site` in `crates/keybraid/tests/processes/moves/evacuation.rs`.
`a_recovery_node_counts_a_lost_sites_wraps_…` in `crates/lab/sim/tests/scripted/recovery.rs`, and the next for the table's first two rows.
