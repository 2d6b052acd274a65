# L32. `up --dir` overwrote a user's own CA and keys

- **Found by** a model testing first use.
- **How it showed.** `ca.pem`, `authority.key`, `operator.key` and applications' keys were replaced in silence.
- **Cause.** Only `inventory.json` was looked for.
- **Fix.** A new network is refused if its transaction, or its processes, would replace or delete any file. `enrol` renames a stray key that is in its way.
- **Test.** In `crates/keybraid/tests/processes/checked_first.rs`: `a_users_own_files_are_not_overwritten`.
