# P2790: in a shortage beside critical pairs, quiet pairs lose a tenth or more of their rekeys

**Found by** a model testing supply.

**Promise.** RTE11, which allows 3%. **Takes** plain use: a lasting shortage on links that also carry critical traffic.

**Steps.** `supply/check.py KEYBRAID p2790`. Two towns ask for 1.7 times what three trunks make, and critical pairs take a quarter. Sixty pairs of sites each ask for under half of a fair share.

**Expected** 99% of theirs served. **Got** 82% to 91%, in 5 of 5 seeds. With the critical pairs made normal, none was refused in 5 of 5. `modest_pairs.py` has no critical class, and so never saw it.

**Cause,** traced.

1. `for_critical` (`policy/admission.rs`) is 4 s of what critical stocks took lately. When they swing onto a trunk, their lots lower its level and raise its floor together, so it refuses all normal stocks for seconds. `lent` opens only a quarter of a second of that, and none of `held[1]`. Trunks that held over 2,000 bytes refused 36.
2. `is_worthwhile` (`policy/router.rs`) forbids the next trunk, as too dear.
3. After one refusal, `for_requests` (`policy/lots.rs`) asks for 128 bytes, so the stock no longer counts as slight.

**Fix.**

1. The critical class's floor is an account. That class's lots come out of it, and it is refilled at the class's mean rate, so they no longer move what normal stocks may draw on.
2. A link that rations keeps 0.6 s for stocks that get little. That and its savings now lie above the critical floor, which used to swallow them. Nothing is lent from the key that is held for a cut.
3. Such a stock may take a dear detour, and asks for one key after a refusal.
4. A slow stock whose links are short fetches its next call's key between calls.

**Cost.** A link in a shortage keeps up to about 3 s more, once. A slow stock may hold one call's keys that nobody asks for. [The decision](../decisions/refusing-while-there-is-key.md) has the figures.

**Test.** `beside_critical_pairs_those_that_ask_for_under_half_of_a_share_are_served`, in `crates/lab/sim/tests/scenarios/refusals.rs`. Its scenario refused 53 of 584 without the fix, and none with it. A deep overload of a whole network still refuses more than 1%, which is [P3640](P3640.md). The test itself was seen to fail with the fix taken out.
