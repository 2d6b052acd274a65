# S4: a blocked standard error hangs every call

**Found by** a model testing the node's disks and files.

**How it showed.** Whatever read the log stopped, a neighbour died, and no call was answered.

**Cause.** The thread that serves keys wrote the log itself.

**Fix.** Every command logs through a queue of 4,096 lines, on a thread of its own, and counts what it drops.

**Cost.** One more thread. A process that is killed can lose its last lines.

**Test.** `a_log_that_nobody_reads_holds_up_no_call` in `crates/keybraid/tests/processes/daemon/service.rs`.
