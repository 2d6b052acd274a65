# K2567: a reload that lowers the proxy's `max_age_s` does not bind the key in force

**Found by** a model testing the clients and the proxy.

**Promises.** PXY4 (once a key reaches `max_age_s` nothing passes, as after a revocation), PXY11 (a reload changes all or nothing). `docs/proxy.md` states no exception.

**Takes.** Plain use: an operator revokes a peer, and lowers the age to cut it off sooner.

**Steps.** Both proxies run with `max_age_s = 600`. Revoke Alice. Set 4 at both ends, and send SIGHUP; both log the reload. Wait 12 s or more.

- Expected: nothing passes.
- Got: Alice's bytes pass, and a new connection of hers reaches the target. Both ends' metrics show `keyed` 1, `key_age_seconds` 16 and `key_max_age_seconds` 4, and count no pause.

**How often.** 3 of 3. The control, with 4 from the start, holds.

**Cause.** By reading. `Keeper::run` in `crates/proxy/src/keeper.rs` gives `Ring::load` a fixed expiry, `since + max_age`. A reload starts a new `End`, but the ring's entries keep theirs. So the old age holds for as long as no new key comes, which is the only time that it matters. A rise during a shortage should likewise have no effect; that was not run.

**Fix.** An entry has only the time of its key, and the ring has the greatest age, which each reload sets.

**Test.** `a_reload_binds_the_key_in_force_to_its_greatest_age`, in `crates/keybraid/tests/proxy/faults.rs`.
