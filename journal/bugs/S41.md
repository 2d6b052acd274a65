# S41. `pull` kept a lost `replace` but spoilt its bundle

- **Found by** a model testing the operator's commands.
- **How it showed.** A `replace` lost a race to another directory's change. `pull` kept it and shut the old machine out, but renamed the new `node.key` and `storage.key` to `.old1`, so the bundle could not start.
- **Cause.** `adopt` set the key aside for the winner's old certificate. The merge then restored the loser's certificate and set the storage key aside too, without asking whether the loser was this directory.
- **Fix.** A losing side records whether it is this directory's. If so, both steps leave the keys of the machines that it has replaced.
- **Test.** In `crates/keybraid/tests/processes/held_back.rs`: `pull_holds_back_an_unsent_removal_that_lost_a_race_and_keeps_its_bundle_whole`.
