# L65. The `--force` that `install-cert` asks for also carried out a held-back removal

- **Found by** a model testing the fixes to `admin`. [A30](A30.md)'s fix met [L47](L47.md)'s.
- **How it showed.** `install-cert --force` dismissed a machine with the only copy of a key. By the code, `pull --force` did too.
- **Cause.** One flag was the operator's word on everything.
- **Fix.** It overrides a removal's checks only in `sync`, `apply` and the commands that remove.
- **Test.** In `crates/keybraid/tests/processes/held_back.rs`: `nothing_but_a_revocation_gets_past_a_removal_that_is_held_back`.
