# K2443: key is used twice after a false `thaw`, or once snapshots of running processes are resumed

**Limit of the design.** A plain `thaw` is the operator's word that no disk was restored. If unsure, add `--discard`.

**Found by** a model listing what release 0.5.0 left open, in the threat model's limits.

**Why there is no fix.** A network whose every disk has been put back has the same disks and messages as one that has only lost power. The second must be able to use its reserves, so the first can too. A resumed snapshot is likewise the same as a pause. Only a counter in hardware, which is not copied, could tell them apart.

**Test.** `no_pad_would_be_used_twice_after_a_false_thaw`, in `crates/lab/sim/tests/scripted/frozen.rs`. None shows the snapshots.
