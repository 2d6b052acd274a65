# S191: a revocation that loses a race of deltas leaves every node waiting

**Closed.** If a machine has other changes than those that a revoking delta follows, the command sends it the whole rival edition, as in a small directory. The machine sets that aside, and passes it on.

**Found by** a model [testing deltas and guarantees](../reviews/deltas-and-guarantees.md), in the third race of two batches.

**How it showed.** The other operator's change reached every node first. They all raised `config-behind`, and gave no final answer. One that then restarted answered **every** application with `catching_up`.
The winner's `pull` failed, so this lasted until the loser ran its own.

**Cause.** A node keeps the head of a delta that it cannot apply, for its revocations, and awaits the edition. Only the loser's directory had that, and never sent it.

**Limits.** A command that is killed between those two requests still leaves that state. `pull` in its directory ends it, as does `pull --force` in any other.

**Test.** `bugs/cases/s191_revocation_loses_a_race_of_deltas.py`.
