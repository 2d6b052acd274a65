# K734: a key that crossed a gateway stays on both of our disks, if its master sent an `Idempotency-Key`

**Closed.** A gateway has the core finish each key that it exported under a token, once no retry has wanted it for a minute by the clock. The token is [refused](W786.md) after that.

**Found by** a model testing storage.

**What happens.** Alice asks with a token for a key for Zoe, in a peer's network. Zoe collects it with no token, and shows that she has read it. The peer's nodes erase it within 6 s. After 100 s it can still be read from the `store.db` of Alice's node and of our gateway.
By reading, it stays for its lifetime, by default an hour, unless the pair goes on to take a minute of newer keys. For a pair that rekeys every 10 minutes, that is all of its last hour's keys. With no token it is gone within 6 s.

**Trigger.** Plain use. The manual recommends the token.

**Promises broken.** `docs/api.md#lost-replies`: a key that is read with no token is finished, and leaves both nodes' files within 5 s (KEY19, KEY20). Only the **slave's** token is an exception. `docs/gateways.md` says only that a retry gets the same keys "for about a minute", and the script allows for that.

**Cause.** If the master sent a token, the gateway collects the key under one of its own (`crates/site/gateway/src/export.rs:127`, `may_repeat`; `node/src/key_service/stand_in.rs:139-145`). The core then keeps it until the slave has moved on (`core/src/stock/ledger/read.rs`), which counts newer keys and not time.

**The same elsewhere.** None found. Keys that come in, and keys that go out with no token, were erased in time.

**Fix.** `Input::MoveOn`, which each gateway repeats every 2 s for its outward pairs. Nothing is stored for it, so after a restart the minute begins again.

**Test.** `bugs/cases/k734_crossed_keys_stay_on_disk.py`.
