# W3061: after more than 256 collections at once, the Python client gives a replayed ID its key again, with no mark

**Found by** a model testing the fixes of the clients, the proxy and pods.

**Promise.** CLI15 (a replayed ID does not get its key again under the first call's token) and CLI5 (`possible_repeat`).

**Takes.** Plain use: tasks share an `AsyncClient`, and over 256 replies come before the loop runs again. No call fails or is cancelled.

**Steps.** Start 300 `collect_key` tasks, keep the loop busy until their replies have come, and gather them. Ask the same client for each ID again.

- Expected: each is rejected, or at least marked `possible_repeat`.
- Got: 44 keys, which is 300 less 256, came a second time with no mark.

**Control.** With 250 tasks, none does.

**0.5.0.** By reading it is new in 8f587d5b: `collect_keys` spent the token as soon as the reply came. Only the new Python package was run.

**Cause, read; the count fits.** `Unreturned::add` (`crates/python/src/unreturned.rs`) drops the receipts of the 257th newest collection, to free its connection. That drops the `Loan` too, which puts the token back among those that owe the IDs. The keys are then returned with no receipt to confirm, so the token is never spent, and the next call for that ID is taken for a retry.

**Fix.** Past 256 collections, only the oldest's connection is reset. Its receipt keeps the token, and spends it once the keys are returned.

**Test.** `bugs/cases/w3061_replay_after_many_collections_at_once.py`.
