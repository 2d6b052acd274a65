# K1720: one slave's late closes bring `quota` to its master's other pairs (K1481's remainder)

**Found by** a model trying the fix of [K1481](K1481.md) on real processes.

**How it showed.** With `quota_keys = 400`, Bob collected 5,760 of Alice's keys and closed each connection late, as Apache HttpClient does. Alice then asked three times for 100 keys for Carol, and the third call got `quota`.

**Cause.** Only the calling pair's abandoned keys made room. So Bob's kept Alice at her limit, where each of her pairs may have only 256 keys waiting.

**Fix.** The calling pair's go first, and then any other pair's. Each still keeps its last 256 (`stock/ledger/pairs.rs`).

**Cost.** A call for Carol can finish Bob's oldest such keys, as the manual already said.

**Test.** `its_keys_also_make_room_for_the_masters_other_pairs`, in `crates/lab/sim/tests/scripted/delivery/closes.rs`.
