# S30. A node that was down during `pull` refused every later edition

- **Found by** a model testing the operator's tools.
- **How it showed.** The node had taken a losing `add-node`. It refused the merged map for good, so a `restrict` did not hold there.
- **Cause.** A side's node numbers were given up only if a node that answered had its last edition.
- **Fix.** They are given up whenever a silent node may have that side. If only silent nodes can have its files, `pull` is refused. See [L26](L26.md).
- **Test.** `a_node_that_is_down_during_a_pull_can_follow_it_from_the_losing_side`, in `crates/keybraid/tests/processes/races.rs`.
