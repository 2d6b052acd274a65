# A192: `pull --force` undoes a revocation of which nodes have only the head

**Closed.** The edition that gives heads up now keeps what they revoke.

**Found by** a model [testing deltas and guarantees](../reviews/deltas-and-guarantees.md), on taking the advice that [S191](S191.md) printed.

**How it showed.** Every node enforced a revocation from a delta's head, and no node had the delta. `pull --force` said "Their revocations hold", and the application was served again at once.

**Test.** `bugs/cases/a192_head_that_is_given_up.py`.
