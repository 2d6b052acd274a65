# L915: a signal during a blocking Python collection loses its keys

**Known issue.** If a signal's handler raises just as a blocking Python collection ends, asking again gets 400.

**Found by** a model testing the clients and connectors.

**Promise.** After a failed or cancelled collection, [the same client gets the keys of the same IDs](../../docs/applications.md#from-python). So both ends get a key, or neither.

**How it showed.** Bob limited each `collect_keys` of 128 keys with `setitimer` and a handler that raises, as Ctrl-C's does. After an interruption he asked again, and got a final 400, although no call had returned the keys.
That came by the tenth interruption in 3 of 3 runs. With a handler that raises nothing, it held in 2 of 2.

**Cause.** `_wait` (`crates/python/keybraid/_client.py`) calls `cancel` only for an exception within `os.read`. One that comes before that, or in `_keys`, which builds each `Key` in Python, drops the only copy.
The Rust client has spent the token by then. It is a remainder of [L180](L180.md).

**The same mistake elsewhere.** Read, not run: `collect_key`'s own frame, and `AsyncClient` under Ctrl-C.

**Fix to try.** Have the native side keep a collection's answer from its start, and forget it only at the last step of the public method, after the keys are built.
Make that step one that an `except BaseException` around the whole method can undo.
