# S46: a shared Rust client stopped its own pair with `quota`

**Found by** a model testing the clients. With over 32 collections at once, keys that had been read stayed in the master's quota for their lifetime.

**Cause.** The client kept 32 connections and reset the rest, so the node never saw that their last replies were read.

**Fix.** It keeps every connection that works.

**Cost.** A client holds as many connections as it has ever had calls at once.

**Test.** `closing_reaches_every_connection_of_a_burst` in `crates/client/tests/retries.rs`, which reached 32 of 96 before the fix.
