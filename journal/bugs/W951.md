# W951: under approvals, `finalise` takes effect with no check of the machines' releases

**Closed.** `approve` asks every machine for its formats when a proposal raises them, by `finalise`'s own check. `finalise` says that there is no way back only once the directory has the new formats.

**Found by** a model testing upgrades.

**Promise broken.** `finalise` changes nothing unless every machine answers and knows the same formats, and until then the old release can be put back (`docs/runbooks.md`).

**How it showed.** On the real programs, a network of 0.3.0 is upgraded, and one operator runs `finalise`. It exits with 1 and prints both "Nothing is in force" and "The network has protocol 5 and store format 6. No machine can go back". Two machines then go back to 0.3.0, and a second operator approves the proposal. The upgraded machines take protocol 5, and the two refuse the edition. The one that was restarted served nobody until it was upgraded. No key was lost. Both scripts showed it 3 times of 3.

**Cause.** `check_all_are_upgraded` runs only in the proposer's command, and `put_in_force` prints its last line whatever `publish` returned (`crates/keybraid/src/commands/admin/finalise.rs`). [W705](W705.md) is another check that `approve` skips.

**Test.** `bugs/cases/w951_finalise_under_approvals.py`.
