# W951: under approvals, `finalise` takes effect with no check of the machines' releases

**Known issue.** Under approvals, `finalise` says that no machine can go back when it has only written a proposal. `approve` then finalises the network even if a machine has gone back, which shuts that machine out.

**Found by** a model testing upgrades.

**Promise broken.** `finalise` changes nothing unless every machine answers and knows the same formats, and until then the old release can be put back (`docs/runbooks.md`).

**How it showed.** On the real programs, a network of 0.3.0 is upgraded, and one operator runs `finalise`. It exits with 1 and prints both "Nothing is in force" and "The network has protocol 5 and store format 6. No machine can go back". Two machines then go back to 0.3.0, and a second operator approves the proposal. The upgraded machines take protocol 5, and the two refuse the edition. The one that was restarted served nobody until it was upgraded. No key was lost. Both scripts showed it 3 times of 3.

**Cause.** `check_all_are_upgraded` runs only in the proposer's command, and `put_in_force` prints its last line whatever `publish` returned (`crates/keybraid/src/commands/admin/finalise.rs`). [W705](W705.md) is another check that `approve` skips.

**Fix to try.** In `approve`, run that check before signing if the proposal raises the map's formats. Print the last line only once the edition is signed.

**Test.** `bugs/cases/w951_finalise_under_approvals.py`.
