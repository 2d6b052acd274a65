# L2872: Python's `close` finishes a key that a cancelled collection never returned

**Found by** a model testing the operator's tools.

**Promise.** CLI18 and B1. The manual says to ask the same client again, which a program that is shutting down does not do.

**Takes.** Plain use: cancel the workers, wait for them, and close the client.

**Steps.** A task calls `AsyncClient.collect_key`. It is cancelled after the reply has come, and before the event loop has resumed it. The program then calls `close`, or leaves `async with` with no exception. A new client asks for the ID.

**Expected.** The key, as after a cancellation that comes a moment sooner.

**Got.** 400. Alice has the key, and Bob never gets it.

**How often.** 3 of 3 with a loop that is busy for 100 ms. With a free loop, cancelling at random in the first 2 ms lost 24 of 184. Leaving `with` by an exception lost 0 of 141. The script's control, with no `close`, passes.

**Cause, traced.** The Rust call has ended, so its keys wait in `Unreturned`. `Client::close` (`crates/python/src/lib.rs`) does not look there. It shows the node that every reply was read, and the only copies and their token then go with the process.

**Fix.** A collection's connection stays out of use until Python has returned its keys, so no later request shows that they were read. `close` sends no last request while any key is unreturned, and resets those connections.

**Cost.** A cancelled collection holds a connection until its keys are asked for again, up to 256 of them.

**Test.** `test_a_key_that_no_call_returned_outlasts_later_calls_and_a_close`, in `crates/python/tests/test_client.py`.
