# K4140: a peer's key still leaves under two tokens, if its slave lives at the gateway

It is what the fix of [K2404](K2404.md) left. Release 0.5.0 has it too.

**Found by** a model testing that fix, on 17320b8a.

**Promise.** RTY4, in both halves: a call with another token gets the key, and one with the first token gets 400. The calls may be seconds apart, so this is not the cost that K2404 states.

**Steps.** Send a key to `east` and `east.standby` at once. Alice, who lives there, collects it at `east` under a token. Later she asks `east.standby` with another token, and gets the key. The first token then gets 400 there. It showed within ten keys in 3 of 3 runs, and not if Alice lived at another node.

**Cause.** Each machine has the key under a pad of its own. Where the slave lives at the gateway, `Gateway::open` first has the other books claim the key, and that claim names no pad. So the partner's row was already claimed when word of the claimed pad came, and `Chapter::merge` adopted a pad only for a row that was not.

**Fix** (`gateway/src/book/changes.rs`). A claimed row adopts the pad too, if nothing has been merged into it yet. The claimant sends that word to its own book as well, so its row keeps its pad. No message or record changes.

**Cost.** None on a call's path. In the race that K2404 leaves, where two tokens reach the two machines within a commit of each other, either token's retry may get 400 at either machine.

**Test.** `so_it_does_if_its_slave_lives_at_the_gateway` in `crates/site/gateway/src/search/shortfalls.rs`. Without the fix, 38 of its 100 keys left under two tokens.
