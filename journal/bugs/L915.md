# L915: a signal during a blocking Python collection loses its keys

**Found by** a model testing the clients and connectors.

**Promise.** After a failed or cancelled collection, [the same client gets the keys of the same IDs](../../docs/applications.md#from-python). So both ends get a key, or neither.

**How it showed.** Bob limited each `collect_keys` of 128 keys with `setitimer` and a handler that raises, as Ctrl-C's does. After an interruption he asked again, and got a final 400, although no call had returned the keys.
That came by the tenth interruption in 3 of 3 runs. With a handler that raises nothing, it held in 2 of 2.

**Cause.** `_wait` (`crates/python/keybraid/_client.py`) calls `cancel` only for an exception within `os.read`. One that comes before that, or in `_keys`, which builds each `Key` in Python, drops the only copy.
The Rust client has spent the token by then. It is a remainder of [L180](L180.md).

**Fix.** [L747](L747.md)'s: a key stays with the client until a call returns it, and an exception while the keys are built puts them back. The script, with real signals, then held for its 15 s.

**Test.** `test_a_key_is_kept_until_a_call_returns_it` in `crates/python/tests/test_client.py`.
