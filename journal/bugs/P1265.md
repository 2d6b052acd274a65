# P1265: a restarted node's first turn can make a refusal late

**Known issue.** A restarted node with thousands of stored deeds can spend over 20 ms in its first turn. A call whose deadline falls then is refused after more than 200 ms. Only the simulator has shown that.

**Found by** the fault search, once the fix of [L1081](L1081.md) had moved the timing of seed 9895689651336. Two calls were refused after 208 and 203 ms.

**Promise broken.** Every call is answered within 200 ms.

**Cause.** The node starts 197 ms after its machines, while calls wait. Its first commit writes 1 MB of deeds again, in one turn of 23 ms, and its standby then takes that in one turn. A machine's own deadline leaves 8 ms.

**Fix to try.** Write only the deeds that have changed, or spread them over several turns.

**Test.** `a_restarted_node_with_many_deeds_would_refuse_in_time` in `crates/lab/sim/tests/scripted/deadlines.rs` expects the failure. A call comes every millisecond, so one deadline always falls in that turn. With 12,800 deeds and two empty disks it took 211 ms. The seed shows it only as its timing falls.
