# K793: a node that restarts within every 6 hours never renews its mask, with no alarm

**Found by** a model reading the journal against the code.

**Cause.** The six hours, and the alarm's day, were counted within one run. Nothing tells a recovery node that a site no longer needs it.

**Fix.** Each review stores both times, so the runs add up. That begins at `finalise`. A run's first review comes after 1 s, and the gaps then double up to 11 minutes. So any run that lasts a second adds at least half of its length. A node with no standby also reviews as it stops.

A former recovery node cannot erase masks on its own evidence, since it may have yet to hear of a recovery. So it asks the site each second, which agrees once it has all its wrapped keys, and none is for that node.
A retired site's masks need no word. Either way they stay while any of that site's wraps is there, or is still being fetched.

**Test.** `the_runs_of_a_node_that_keeps_restarting_add_up` and the next two in `crates/lab/sim/tests/scripted/hybrid/renewal.rs`. `a_former_recovery_node_erases_its_masks` in `recovery/masks.rs`.

**Cost.** One small write every 11 minutes, and eleven more early in each run. It was not timed.
