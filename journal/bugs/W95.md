# W95: `sync` reports success while nodes wait for a lost edition

**Known issue.** If an edition's only holder dies after its head has spread, its successor and each neighbour that restarts serve nobody, while `sync` and `pull` report success. Run `keybraid admin pull --force`.

**Found by** a model [testing signed heads](../reviews/heads-and-atomic-changes.md).

**How it shows.** A second operator's change reached one node, which died while passing it on. The first operator replaced it. `config-behind` said to run `sync`, "which names the cause". That printed "In force on 6 of 6 processes", and exited with 0. A node two steps away then restarted, and was shut too.

**Cause.** Only `pull --force` asks what nodes await, and no message or manual page names it for this.

**Test.** `bugs/cases/w95_sync_hides_a_lost_edition.py`.
