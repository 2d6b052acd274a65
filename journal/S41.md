# S41: `pull` keeps a lost `replace` but spoils its bundle

**Found by** a model testing the operator's commands. **Open, and not attempted.**

**How it shows.** A `replace` loses a race to another directory's change. `pull` keeps it and shuts the old machine out, but renames the new `node.key` and `storage.key` to `.old1`, so the bundle cannot start. A second `replace` mends it.

**Cause.** `adopt` sets the key aside for the winner's old certificate. `take_machine` then restores the loser's certificate and sets the storage key aside too, without asking whether the loser is this directory.

**Fix to try.** Set keys aside only after the merge, and only those that do not match the certificate that it kept.

**Test.** `bugs/cases/s41_pull_spoils_a_kept_bundle.py`, which is expected to fail.
