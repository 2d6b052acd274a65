# S5: a rush of callers, with few open files, stops the node

**Found by** a model testing the node's disks and files.

**How it showed.** With a limit of 256 files, 300 callers at the start made the node exit as for a bad disk.

**Cause.** The limits on connections ignored the limit on open files, so the store could not open one.

**Fix.** The node keeps files back for its store, peers and devices, and shares the rest among its listeners. When a listener is full, newcomers wait to be accepted.

**Cost.** Under a low limit the node takes fewer connections than its settings say, and logs how many.

**Test.** `callers_cannot_take_the_files_that_the_node_needs` in `crates/keybraid/tests/processes/daemon/service.rs`.
