# Checks changed while closing L420, K420, S421, S300 and P420

| Was | Is | Why it is as strict |
|---|---|---|
| L420's process test, expected to fail | `no_node_leaves_with_the_last_wraps_or_pads_of_a_lost_site` | It requires five refusals, and collects all 40 keys |
| Pinned seeds of K420, S421, S300 and P420 in `search.rs`, expected to fail | A scripted test each, named on the bug's page | All seven seeds passed with the fixes |
| Four pinned seeds of S420, each required to fail | A script for the cause that is fixed, and one marked `timing_bug` for the main cause that is open | The latter first requires service beside small calls. It served 89 of 100 there, and 1 of 100 beside large batches. Unlike the old mark, it does not fail once the bug is gone. |
