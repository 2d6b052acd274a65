# K4160: a peer's key can leave under two tokens, if a machine was out of reach as it was read

It is what the fixes of [K2404](K2404.md) and [K4140](K4140.md) left. The second reply is marked as a possible repeat.

**Found by** a model testing the fix of K4140, on fc8ef192.

**Promise.** RTY4.

**Steps.** A peer sends a key to both of a gateway's machines at once. Alice reads it under a token at one machine, while the other is paused for a few seconds. Once that has woken, a second token gets the key there, and the first gets 400. It showed in 7 of 7 rounds, and not with no pause, or if the machine was restarted instead.

**Cause.** `Gateway::open` tells the other books which pad was claimed only once, and only a start makes a book catch up.

**Fix** (`gateway/src/holders.rs`). A book that knows a key to have a twin asks the others for their claims before it gives the key out, and adopts a claimed pad.

**Cost.** A collection of such a key takes one more round trip, or 20 ms if a holder is silent. So does each of those that came in while the gateway and the slave's node both lacked a machine. If no book that knows of the claim answers in that time, the second token still gets the key, marked.

**Test.** `and_if_a_machine_was_out_of_reach_as_it_was_read` in `crates/site/gateway/src/search/shortfalls.rs`, which failed without the fix.
