# W95: `sync` reports success while nodes wait for a lost edition

**Closed.** A machine that still awaits an edition once it has the directory's counts as not updated. So `sync`, `pull` and each change exit with 1, and name the edition and `pull --force`.

**Found by** a model [testing signed heads](../reviews/heads-and-atomic-changes.md).

**How it showed.** A second operator's change reached one node, which died while passing it on. The first operator replaced it. `config-behind` said to run `sync`, "which names the cause". That printed "In force on 6 of 6 processes", and exited with 0. A node two steps away then restarted, and was shut too.

**Cause.** Only `pull --force` asks what nodes await, and no message or manual page names it for this.

**Test.** `bugs/cases/w95_sync_hides_a_lost_edition.py`.
