# L921: an open `batch` pipe spreads an unchecked removal

**Closed.** Without the directory's lock, a batch sends only deltas (`Operator::send_deltas`). A whole edition waits for a command that checks its departures.

**Found by** a model testing the operator's tools.

**Promise broken.** A removal that was made `--offline` takes the usual steps at the next command, and is refused while it would lose a key (`docs/operations.md#how-a-machine-leaves`).

**How it showed.** With 10,000 applications, a pipe's `move` waits for a stopped standby. Both nodes of an uncollected key are replaced `--offline`. Nine seconds later `sync` does not refuse that, and once the new bundles are installed the slave gets 400. Nothing had `--force`. It showed in 3 runs of 3. With the pipe closed first, the key is collected.

**Cause.** Every 5 s, `inquire` (`crates/keybraid/src/commands/admin/batch/errands.rs`) calls `Operator::inquire` (`crates/operator/cluster/src/moving.rs`). Its `sync_machines` sends the move's old node whatever edition the directory has by then, with no `Departures::find`. That node passes it on. The removal then `has_spread`, so `sync` cannot hold it back.

**Test.** `bugs/cases/l921_open_batch_spreads_a_removal.py`.
