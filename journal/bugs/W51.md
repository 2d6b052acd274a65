# W51. A revocation that went ahead was reported as missing from every node

- **Found by** a model testing the fixes to `admin`. It came from [A33](A33.md)'s fix.
- **How it showed.** `revoke` printed "not updated" for each node, although all enforced it.
- **Cause.** A node's 409 is its expected answer, and `admin` looked for it in the wrong type of error. No test read that output.
- **Fix.** It looks for the right one.
- **Test.** In `crates/keybraid/tests/processes/held_back.rs`: `revocations_go_ahead_of_a_removal_that_is_held_back`.
