# S28. An offline change of CA locked the operator out

- **Found by** a model testing the operator's tools.
- **How it showed.** After `--offline add-ca` and `--offline renew`, no node admitted the operator, and the keys that they trusted had been overwritten.
- **Cause.** The check that each step has reached every node was skipped when offline.
- **Fix.** An offline change may not move the operator to another CA, or drop a CA, unless the processes run from the directory itself. `--force` is for bundles that are then installed by hand.
- **Test.** `an_offline_change_of_ca_cannot_lock_the_operator_out`, in `crates/keybraid/tests/processes/checked_first.rs`.
