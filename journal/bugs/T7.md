# T7: the search left a copy stopped that had rightly lost

**Found by** a model running fresh seeds of the fault search (2199933260733 and 920002847).

**How it showed.** A link was never usable again, since the only process of one end stayed stopped as a second copy.

**Cause.** The simulator's, not a node's. A machine died silently, a copy of it started, and the original was restarted 134 ms later. The peers were still challenging the dead process, so the restarted one answered, and the copy lost without ever having held the node.
In the second seed, witnesses had just come back, and the restarted original reached them before the copy asked them again.
The simulated operator restarts a process only if it may rightly have lost, and took the older of two for the holder.

**Fix.** A copy may also lose to a process that starts within 250 ms of its own start beside a silently dead original, or of the end of a fault that could have hidden its peers from it. In every other case the holder must still keep its node, and one of the two must still stop.

**Test.** `a_copy_that_starts_just_before_its_dead_original_may_lose_and_is_then_restarted` and the next in `crates/lab/sim/tests/scripted/found.rs`.
