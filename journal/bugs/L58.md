# L58. A node that had lost its disk retired as having left no keys

- **Found by** a model testing the operator's commands. It came from [S38](S38.md)'s fix.
- **How it showed.** A master's node came back empty while the slave's was down, and was retired a minute later. `replace` of the slave's node then took away the only copy of the waiting keys.
- **Cause.** The node's count of 0 was believed unless an alarm was raised, and that clears.
- **Fix.** It is believed only if every node with applications answers, and each that holds keys from it is in step with it, by [L43](L43.md)'s rule.
- **Test.** In `crates/keybraid/tests/processes/last_copies.rs`: `a_node_that_has_lost_its_disk_does_not_retire_as_having_left_no_keys`.
