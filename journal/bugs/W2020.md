# W2020: a restart that waits for its recorder says that too few witnesses answer

**Found by** a model tracing a test that failed on a busy host.

**How it showed.** In `a_node_that_has_lost_its_disk_does_not_retire_before_its_keepers_have_answered`, `west` came back on an empty disk with two of its three witnesses up. Sometimes it was not admitted, and raised `no-witnesses`, whose advice is to replace them.

**Cause.** The election was sound. The witness that the test had killed was `west`'s recorder, which [a restart waits for](../../docs/recorders.md#when-the-machine-restarts). `east` usually has that job, but a busy host can make it late, and it is then shunned for a minute.
Of 84 runs on two crowded cores, the one with the recorder at `north` failed, and the 83 others passed. The alarm counted from the node's start, although the node had asked for no view.

**Fix.** Time that is spent waiting for the recorder, while a quorum has answered, does not count towards `no-witnesses`. `no-active` names the recorder, as before.
The test now keeps `north` out of `west`'s witnesses. Two others waited up to a minute for `east` to get the job back, and now restart `west`.

**What would be wrong.** Admitting the node without its recorder. That alone has the deeds of the lost disk.

**Tests.** `an_empty_disk_waits_for_no_witness_but_its_recorder_and_then_blames_no_other` and `a_restart_that_lacks_its_recorder_and_a_quorum_says_both`, in `crates/lab/sim/tests/scripted/recorders.rs`.
