# W694: `pull` silently undoes a `finalise` that lost a race

**Closed.** A merge takes the highest formats of any side, and an edition's history has a line for `finalise`.

**Found by** a model testing the operator's tools.

**How it showed.** The merged map names the earlier protocol and store format again, on every machine, although one has already taken the new format. `pull` lists the lost change only as "sign the same files again", so the operator is not told to run `finalise` again. No key was lost, and the later release still started.

**Trigger.** `finalise --force` to a later release, with a silent minority that takes another operator's change. Most of the finalised nodes are then down, and `pull --force` settles for the other side. By the code, a `finalise` that is cut short or simply races would do too.

**Promise broken.** OPS34 (docs/operations.md: `pull` "lists the losing side's changes for you to redo"), and OPS53 (docs/runbooks.md: "After `finalise`, the only way is forward").

**Cause.** `differences::of_maps` (crates/operator/cluster/src/differences.rs:37) has no line for `formats`, so the edition's history has none. `merge_losers` (deployment/merge.rs) does not raise them, and no `check_follows` refuses a map whose formats have fallen.

**The same mistake elsewhere** (read, not run). For the same reason, no edition's history says who finalised an upgrade.

**Runs.** `bugs/cases/w694_pull_undoes_finalise.py`: 2 of 2, and twice by hand. The control held. It needs `examples/later-release` beside the program.
