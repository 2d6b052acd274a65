# L680: a recovery node is replaced while it has the only copy of a recovered slave's keys

**Closed.** `has_slaves` is gone. One function, `homes_of`, says which nodes may have served an application, and it counts the recovery node at all times.

**Found by** a model testing the operator's tools.

**How it showed.** `admin replace east` takes a running recovery node out, with exit 0 and no `--force`, although it has the only copy of an acknowledged key. The slave then gets a final 400. No machine was bad before the command.

**Trigger.** Anna has `recovery = "east"`, and east has no application of its own, as a dedicated recovery site would not. Her home is silent for 3.5 s (a planned restart will do), so east serves her, and nobody has yet run `evacuate`. Bob, at north, gets a key for her. Then either:

- north is retired, which is rightly allowed since east has a copy, and then east is replaced; or
- north and east are both replaced before the first new machine is installed. The second `replace` exits with 1, only because north is not yet there to be told.

If Anna came to east by `move`, the same `replace` is refused in both cases.

**Promise broken.** OPS15 and OPS18 (docs/operations.md, "How a machine leaves": "It checks that each unfinished key is also at another machine that stays"), REC4, B1.

**Cause.** `Deployment::has_slaves` (crates/operator/cluster/src/deployment/in_use.rs:68) uses `has_lived_at` (deployment/moves.rs:94), which looks only at `node` and `moved_from`. A recovery is not in the directory, so east is taken to have no slaves. `check_holdings` (departures/only_copies.rs:125 and 180) then leaves every `unclaimed` key there out of `at_stake`.

**The same mistake elsewhere** (read, not run).

- `note_keys_left_behind` (in_use.rs:80) does not ask a recovery node when it decides `left_no_keys`.
- `homes_of_those_from` (moves.rs:103) leaves out a recovery node until an evacuation has written it into the history.
- `evacuate east --to X` (moves.rs:50) does not move the applications that east serves by a recovery, and `move anna --node west` (moves.rs:155) exits with 0 and leaves her at east.

**Runs.** `bugs/cases/l680_recovery_node_leaves_with_only_copies.py`: both functions showed it in 2 of 2 runs, and both controls held.
