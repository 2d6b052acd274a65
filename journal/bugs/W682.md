# W682: `finalise` from a stale copy of the directory converts the data folders while a machine still runs 0.2.0

**Closed.** A waiting machine shows its editions, and `finalise` converts none unless the directory has them all, short of `--force`.

**Found by** a model testing the operator's tools.

**How it showed.** `finalise` tells every waiting machine that it knows of to convert its data folder. Only afterwards does it find that the directory has missed changes. It then says "nothing was changed", and exits with 1. The way back to 0.2.0 is gone for every converted machine, and the machine that was not upgraded is cut off until it is.

**Trigger.** An upgrade from 0.2.0, with `finalise` run from a copy of the directory, or a restored backup, that has missed an `add-node` or `add-standby`. That machine still runs 0.2.0, or is down. `pull` cannot help first if all the machines that the copy knows are waiting, since they answer it with 503. From a current directory the same command exits with 2, and the machines can go back.

**Promise broken.** OPS45 (docs/runbooks.md: `finalise` "changes nothing, and exits with 2, unless every machine answers and knows the same formats"), OPS31 (a copy that has missed a change must `pull` before it makes one), OPS51.

**Cause.** crates/keybraid/src/commands/admin/finalise.rs:28-35 takes the list of machines from the directory's own map, and orders the conversion at line 34. `pull::check_is_current` comes only at line 86. A waiting machine's `Release` (crates/site/node/src/upgrade.rs, `answer`) does not say which edition it has.

**The same mistake elsewhere.** `thaw` and `take-over` use `pull::current_operator` for just this reason. `hand-over` does not, but asks only one site.

**Runs.** With release 0.2.0 itself, 2 of 2, and the control held.

**Test.** `a_directory_that_has_missed_a_change_converts_no_machine` in `processes/upgrade/waiting.rs`.
