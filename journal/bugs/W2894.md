# W2894: after each takeover, more keys count as uncollected although every key was collected

`status`, the dashboard and `keybraid_uncollected_keys` showed them.

**Found by** a model trying the dashboard in a browser. Three takeovers left 27, 41 and then 70.

**Cause.** A new run keeps its predecessor's ready keys for a lifetime, since its disk may be an old copy that lacks their issue. `Ledger::uncollected` counted them with those that are known to wait.

**Fix.** The ledger counts them apart, as left over, and those three show the rest. Every issue is stored before its reply, so that is exact unless the disk is old. A node's raw status keeps the sum under its old name, so `retire-node` still waits for both, also that of 0.5.0.

**Cost.** `retire-node` can wait for keys while `status` shows none. After a lost disk, the ready keys that peers send back still count as uncollected, since nothing then tells them from issued ones.

**Test.** `takeovers_change_no_count_of_keys_that_wait`, in `crates/lab/sim/tests/scripted/counts.rs`. It was an expected failure.
