# A33. A saved removal that could not go ahead held up `revoke`

- **Found by** a model testing the fixes to `admin`. It came from [L11](L11.md)'s fix.
- **How it showed.** After `--offline replace` of a node with the only copy of a key, `revoke` of an application elsewhere exited with 2, and the application kept getting keys.
- **Cause.** Editions are a chain, and each carries every revocation. So the application's could not be sent without the machine's, which loses the key.
- **Fix.** A command that finds a removal waiting, signed or edited by hand, first saves and sends the other revocations in an edition with no files and no history (`deployment/ahead.rs`). Nodes and directories treat that as the losing side of a race, which needs no new code in a node. It leaves out whatever the running machines need until they have the rest: their own certificates and CAs, and any link that `retire-link` has not named.
- **Not taken.** Signing no removal before it is checked: `--offline` must give a bundle that starts, and a command can be killed after it has signed, so the state remains. Taking an unsent removal back: its bundle may have been copied already.
- **Cost.** `config-conflict` is raised until the next whole edition, and another copy of the directory must `pull`. Other changes still wait for the removal. That includes a second removal, whose `--force` applies to both, and taking a role from a CA.
- **Test.** In `crates/keybraid/tests/processes/held_back.rs`: `revocations_go_ahead_of_a_removal_that_is_held_back`, `a_revocation_goes_ahead_of_a_removal_by_hand_and_outlasts_its_undoing`.
