# K793: a node that restarts within every 6 hours never renews its mask, with no alarm

**Known issue.** A former recovery node never erases the last three masks that its site sent it.

**Found by** a model reading the journal against the code.

**Cause.** The six hours, and the alarm's day, were counted within one run. Nothing tells a recovery node that a site no longer needs it.

**Fix, of the first part.** Each review stores both times, so the runs add up. That begins at `finalise`. A run that is shorter than one review, 11 minutes, still adds nothing.

**Test.** `the_runs_of_a_node_that_keeps_restarting_add_up` in `crates/lab/sim/tests/scripted/hybrid/renewal.rs`. `a_former_recovery_node_erases_its_masks` in `recovery/masks.rs` shows what remains.

**Cost.** One small write every 11 minutes.

**What remains.** The former recovery node cannot erase them on its own evidence, since it may have yet to hear of a recovery whose wraps need them. The site would have to release them once it has no wrap for that node, and a retired site cannot.
