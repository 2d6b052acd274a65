# L35: a slave that pipelines loses its keys when replies are dropped

**Found by** a model testing the clients and connectors.

**How it showed.** Five `dec_keys` were sent 10 ms apart on one connection, while packets to the slave were dropped. Four of the keys then got 400.

**Cause.** Any request that came after a reply was written counted as reading it, although the reply was still unacknowledged in the node's kernel.

**Fix.** A later request is evidence only if the caller's machine has acknowledged every byte, as a close already had to be. If not, nothing more on that connection is evidence. A pipeliner whose kernel did take the reply cannot be told from a reader, and needs an `Idempotency-Key`.

**Cost.** One `ioctl` for each `dec_keys` on a kept connection.

**Test.** `a_request_that_comes_before_the_reply_has_arrived_is_none` in `crates/site/https/tests/evidence.rs`.
