# L34. `add-ca` deleted the only copy of the CA's key

- **Found by** a model testing the operator's tools.
- **How it showed.** After the CA's renewed certificate was given without `--ca-key`, the key was gone and `enrol` could not issue.
- **Cause.** A CA given without its key removed `authority.key`, and any other overwrote it.
- **Fix.** The key stays in use if it is still the CA's, and is otherwise renamed.
- **Test.** In `crates/keybraid/tests/processes/checked_first.rs`: `a_change_of_ca_never_deletes_the_last_ones_key`.
