# P1265: a restarted node's first turn can make a refusal late

A restarted node with thousands of stored deeds could spend over 20 ms in its first turn. A call whose deadline fell then was refused after more than 200 ms. Only the simulator has shown that.

**Found by** the fault search, once the fix of [L1081](L1081.md) had moved the timing of seed 9895689651336. Two calls were refused after 208 and 203 ms.

**Promise broken.** Every call is answered within 200 ms.

**Cause.** The node starts 197 ms after its machines, while calls wait. Its first commit writes 1 MB of deeds again, in one turn of 23 ms, and its standby then takes that in one turn. A machine's own deadline leaves 8 ms.

**Fix.** [P3592](P3592.md) is the same bug, and has the fix and its cost. The turn is as long as before.

**Test.** `a_restarted_node_with_many_deeds_refuses_in_time` in `crates/lab/sim/tests/scripted/deadlines.rs` was expected to fail until then. A call comes every millisecond, so one deadline always falls in that turn. With 12,800 deeds and two empty disks it took 211 ms.
