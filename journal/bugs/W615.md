# W615: `move` to the home of a recovered application exits with 0, and does nothing

The same bug as [W685](W685.md), whose page says where it stands.

**Found by** a model testing the core.

**What happens.** `west` restarts slowly, so Alice is recovered to `east`. The operator runs `admin move alice --node west`. It prints "In force on 5 of 5 processes", and exits with 0. Alice, pointed at `west` as the manual says, gets `catching_up` for as long as she tries. `evacuate --back` is the documented way home, but it takes all of the site's applications, and `move` does not name it.

**Trigger.** One recovery, and that command.

**Promise broken.** Exit code 0 means that the change "is in force everywhere", and after a `move` the application is served at the node named (`docs/operations.md`).

**Cause.** `crates/operator/cluster/src/deployment/moves.rs:155` (`relocate`) compares the target with the directory's `node`, which a recovery does not change. Only `bring_back` asks the nodes for recoveries.

**The same mistake elsewhere** (read, not run). `evacuate east` picks applications by the same field. So it leaves those that were recovered to `east`, and they lose service when `east` is then stopped.

**Fix to try.** Have `move` and `evacuate` read `status.recoveries`, and begin a new stay for an application that one covers. Or refuse, and name `evacuate --back`.

**Runs.** `w615_move_home_after_a_recovery.py`: shown in 2 runs of 2. The control held.
