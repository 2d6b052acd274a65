# K3063: after one cancelled collection, Python's `close` leaves other keys to be collected again

**Found by** a model testing the fixes of the clients, the proxy and pods.

**Promise.** CLI7 and CLI19: `close` shows the node that every reply was read, so that no other caller gets a collected key again.

**Takes.** Plain use: at any time in the client's life, a collection is cancelled after its reply has come, and its ID is never asked for again.

**Steps.** Cancel a collection of A in that way. Collect B, and leave `async with` with no exception. Ask for B from another client.

- Expected: 400.
- Got: B, marked `keybraid_possible_repeat`, in 2 of 2. The last key of each pooled connection is left so, on both nodes' disks, for its lifetime. It is never unmarked, so this is minor.

**Control.** With no cancellation, B gets 400.

**0.5.0.** By reading it is new in 8f587d5b. Only the new Python package was run.

**Cause, read.** `Client::close` (`crates/python/src/lib.rs`) skips `client.close()` unless `unreturned.is_empty()`. That is needless now: an unreturned key's connection is in its receipt, and not in the pool.

**Fix.** `close` no longer looks at the unreturned keys. Their connections are not among those that it uses.

**Test.** `bugs/cases/k3063_one_cancelled_call_undoes_close.py`.
