# W681: `evacuate --back` brings nobody back to a home that they reached by an earlier evacuation

**Closed.** An evacuation takes the home from `usual_home`, and `leave_retired_nodes` ends every edit and merge by clearing a retired one.

**Found by** a model testing the operator's tools.

**How it showed.** `evacuate east --to north` moves Alice. `export` then lists her under north, and `evacuate east --back` says `Applications to move to "east": 0` and exits with 0. East goes on answering her with 401, a final answer. An `apply` of the unchanged file during the evacuation moves her back to the evacuated node (run once). No fault is needed.

**Trigger.** She came to east by `evacuate west --to east`, and west was then retired. docs/recovery.md gives just those steps for a site that will never return. From then on `export` and `apply` call east her home. Every later evacuation of east is one-way for all the applications that came from west.

**Promise broken.** OPS11 (docs/operations.md, "Evacuate a node": `--back` returns them, and `export` and `apply` still place them at home), and OPS2 for the exit code.

**Cause.** `lodge` (crates/operator/cluster/src/deployment/moves.rs:73) keeps `evacuated_from = "west"` although west is retired, so `bring_back` (line 67) finds nobody from east. `usual_home` (line 83) does pass over a retired home, and so falls back on the present node, north.

**The same mistake elsewhere** (read, not run). `evacuated_from` is also left as it was by a hand edit of `node` (deployment/hand_edits.rs:58), and by `merged` (deployment/merge.rs), so an evacuation that lost a race and is kept by `pull` cannot be undone by `--back`.

**Runs.** `bugs/cases/w681_evacuation_from_a_second_home.py`: 2 of 2, and the control held.
