# L51. A rolling `replace` that waited for `/readyz` lost acknowledged keys

- **Found by** a model testing the operator's commands. It is another case of [L43](L43.md).
- **How it showed.** `replace west`, install, wait for `/readyz`, `replace east`: both exited with 0, and the waiting keys got 400.
- **Cause.** `ready` says only that a node's witnesses have answered. The new disk had yet to meet the node that held its keys.
- **Fix.** L43's rule: both nodes must name the same session.
- **Test.** In `crates/keybraid/tests/processes/last_copies.rs`: `a_node_waits_for_a_new_disk_that_serves_but_has_not_met_it`.
