# S65: the Rust client's `close` waited 2 s for each connection

**Found by** a model testing the clients and connectors.

**How it showed.** After a burst of 16 calls, `close` took 32 s on a silent node. The fix of [S46](S46.md) made it worse.

**Cause.** It went through the pool in turn.

**Fix.** It asks on all connections at once, for 2 s or the client's deadline in all.

**Test.** `closing_takes_one_timeout_…` in `crates/client/tests/retries.rs`.
