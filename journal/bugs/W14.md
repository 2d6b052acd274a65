# W14: `Connection: close` cuts off a large batch

**Found by** a model testing the clients and connectors.

**How it showed.** A master asked for 183 kB of keys with `Connection: close`, and sent a stray line end. It got part of the body and a reset.

**Cause.** The socket was dropped with bytes unread, so the kernel reset it and discarded what was unsent.

**Fix.** Whenever the server ends a connection, it reads until the caller does too, or its patience ends.

**Test.** `a_last_reply_arrives_whole_although_its_caller_sends_more` in `crates/site/https/tests/server.rs`.
