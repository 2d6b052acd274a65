# K2852: `revoke` does not erase keys that came back from a stopped copy

**Found by** a model testing the core.

**Promise broken.** CRT7: `revoke` erases an application's uncollected keys. Every node has heard here.

**Takes** several faults: DSK55's own case, as in L78's script.

**Steps.** Alice takes 5 keys for Bob, which only a paused copy of her standby keeps after every machine is restored. Resume the copy, which gives them back. Then revoke Alice, which exits with 0.

**Expected** the keys to go. **Got:** 30 s later, `/admin/v1/holdings` still shows all 5 at `west` and at `east`. By reading they stay for a lifetime and ten minutes.

They could not be collected: Bob got 400, also after Alice was enrolled again. If she is revoked before the copy is heard, they are rightly left out.

**How often.** 2 of 2. Keys issued before the backup were erased, in 2 of 2.

**Cause,** by reading. `Ledger::enter_leftover` (`crates/site/core/src/stock/ledger/skipped.rs`) means to leave the token behind, and drops `issued` and `revoked` with it. Neither end then knows the owner, so `StoredKey::is_revoked` is false for good.

**Fix.** `enter_leftover` keeps the owner without the token, and a source tells the destination. Records in `Overwritten` come in the same way.

**Cost.** Such keys count in their pair's quota, as after a restart. A destination's copy that stopped within 2 s of the issue has no owner to give. No node can then say whose the key is, so it waits out its lifetime, and its tag refuses every caller.

**Test.** `a_revocation_erases_keys_that_have_come_back` in `crates/lab/sim/tests/scripted/copies/many_leftovers.rs`.
