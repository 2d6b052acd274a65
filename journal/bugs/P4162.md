# P4162: after a restart, a retry can get `catching_up` for a whole lifetime while a keeper is down

**Known issue.** It takes a key within a site that nobody collects, and a retry under its token after its end. No key is lost. Release 0.5.0 served that key until a lifetime after the restart.

**Found by** a model testing the fix of [L3881](L3881.md), which states it as a cost.

**Promise.** RTY2: at the end of the keys' lifetime a retry gets `catching_up` for a few seconds, and then new keys.

**Steps.** With a lifetime of 25 s, Alice takes a key for Carol, at her own node, under a token. Stop one keeper. Restart Alice's node when the key is about 20 s old. Her retry gets `catching_up` from the key's end until 25 s after the restart. The script showed it in 5 of 5 runs.

**Cause,** by reading. `Ledger::may_expire_at` (`stock/ledger/terms.rs`) puts off the key's end until each keeper has been heard. A retry goes by `Terms::expiry` (`stock/ledger/retries.rs`), so it gets neither that key nor a new one.

**Control.** If the keeper runs, the retry gets new keys within 10 s.

**No code was tried.** `docs/api.md` now states the wait. The refusal is safe, and by reading no small fix is.

| Fix | Why not |
|---|---|
| Serve the retry while the key is held | The keeper's first message can end the key a moment later, so its slave would lose what its master has. |
| Store a few seconds more for the key with each such retry | The wait is bounded by the key's lifetime, so steady retries would keep it for as long as the keeper is down. It needs a bound of its own. |
| Wait for one keeper only | That one may have missed the rise, which is [L3881](L3881.md) again. |
