# L41: behind HAProxy, a slave that times out can lose its key

**Found by** a model testing the clients and connectors.

**How it showed.** Slaves waited 200 ms, closed and asked again, while the balancer stalled or packets were dropped. One retry in 130 to 1,000 got 400.

**Cause.** A request that was held up arrived just ahead of the close that its timeout caused. The balancer's kernel acknowledged the reply, so the close looked prompt and orderly.

**Fix.** The recipe ends its connections to the node with a reset, as the stunnel one does. The finder's script then lost none in 3,560 retries with stalls, and none in 3,815 with loss.

**Cost.** Behind the balancer only a later request is evidence, so a client that closes after each call leaves its keys collectable for their lifetime. Another proxy that closes in order is still [C17](C17.md).

**Test.** `a_close_through_the_balancer_does_not_finish_a_key` in `crates/keybraid/tests/processes/balancer.rs`.
