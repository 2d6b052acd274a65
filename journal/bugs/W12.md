# W12. A node that was linked later had no witnesses

- **Found by** a model testing the operator's tools.
- **How it showed.** From an old disk it delivered finished keys, with no alarm.
- **Cause.** `add-link` chose none, and an empty list counted as good.
- **Fix.** See [S3](S3.md).
- **Test.** In `crates/keybraid/tests/processes/voters.rs`: `a_node_gets_witnesses_with_its_first_link`.
