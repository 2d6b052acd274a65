# L63. One `apply` retired a dead node and the running one that had the only copy of its keys

- **Found by** a model testing the operator's commands. It is another case of [L43](L43.md).
- **How it showed.** The command exited with 0, and the waiting keys got 400.
- **Cause.** The slave's node was asked for its only copies before it knew that the master's was retired.
- **Fix.** By L43's rule the node lists its stocks, and `admin` judges them against the change that it is making.
- **Test.** In `crates/keybraid/tests/processes/last_copies.rs`: `a_slaves_node_is_not_retired_in_one_change_with_a_dead_masters_node`.
