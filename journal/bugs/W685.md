# W685: `move` and `evacuate` exit with 0 and do nothing for an application that has been recovered

**Closed.** The survey gathers the recoveries in force, and `served_at` is the one answer to where an application is served. `move`, `evacuate` and `check_moves` all use it.

**Found by** a model testing the operator's tools.

**How it showed.** Anna is served at her recovery node, east, and her home, west, is back.

- `move anna --node west` exits with 0. West goes on answering her with `catching_up`, and east goes on serving her.
- `evacuate east --to south` says `Applications to move to "south": 0`, and exits with 0. South answers her with 401. If east is now stopped for the maintenance that the evacuation was for, no node serves her, since she has no further recovery node.

**Trigger.** Any recovery, such as after a planned restart of over 3.5 s, that nobody has yet ended with `evacuate west --back` or `evacuate west --to`.

**Promise broken.** OPS2 (exit code 0 means in force everywhere) and OPS11 (docs/operations.md: "Each command moves all of the node's applications"; after a `move`, "point Alice at" the node).

**Cause.** Only `--back` looks at the nodes' recoveries (crates/keybraid/src/commands/admin/evacuate.rs:46). `Deployment::evacuate` (crates/operator/cluster/src/deployment/moves.rs:50) picks by `app.node`, and `relocate` (line 155) does nothing if `app.node` is the target. The directory still has her at west.

**The same mistake elsewhere.** L680, where it loses keys. `check_moves` (deployment/in_use.rs:99) also asks about the home, not the node that serves (read, not run).

**Runs.** `bugs/cases/w685_commands_overlook_a_recovery.py`: both functions showed it in 2 of 2 runs, and both controls held.
