# L3902: retiring a dead site left its waiting keys on one disk with no alarm

It was what was left of [L605](L605.md). Release 0.5.0 has it too.

**Found by** a model testing moves and recoveries with keys waiting.

**Promise.** DSK2: answers are right with one bad machine at a time. [L2444](L2444.md) says that `one-copy` is raised for as long as a key is at risk. One could count the dead site as the first of two lost disks, but `status` is clean in between, and nothing ever sends the key anywhere.

**Steps.** Alice at `a` gets a key for Bob at `e`. Kill `e`, then `move bob --node c --stopped` and `retire-node e`. After 20 s `status` exits with 0 and says "No alarms". Restart `a` with an empty disk.

**Expected** the key, or at least `one-copy` beforehand. **Got** 400. So it is with recovery nodes, and if the master's site is retired and the slave's node loses its disk.

**Control.** If `e` comes back with an empty disk instead, Bob gets the key. So he does if `a` keeps its disk.

**Cause.** No key moves until its slave names it, and `one-copy` left retired peers out. L605's fix refuses only the retirement of a node that answers.

**Fix.** A node raises `one-copy` about itself while it has a waiting key whose other end has retired. The key still has one copy, which is [L4043](L4043.md).

**Cost.** After such a retirement `status` shows an alarm until those keys are collected or expire.

**Test.** `an_alarm_is_raised_while_a_key_waits_whose_other_end_has_retired`, in `crates/lab/sim/tests/scripted/restoring.rs`, for either end. It fails without the fix. On real processes, `status` now exits with 1 before the disk is lost.
