# P2447: keys are issued for up to 3 s after the slave's node has died in silence

**Known issue.** They are not lost, but cannot be collected until that node is back, or its applications are recovered or moved.

**Found by** a model listing what release 0.5.0 left open, in the threat model's limits.

**Why it stays.** Keys are bound ahead, so that a call waits for no far node. Asking the slave's node in each call would cost a round trip, which breaks the 200 ms for far pairs. It would not close the gap either, since that node can die just after it answers. A shorter wait would refuse healthy pairs at each stall or takeover.

**Test.** `no_key_would_be_issued_once_its_slaves_node_has_died_in_silence`, in `crates/lab/sim/tests/scripted/delivery.rs`.
