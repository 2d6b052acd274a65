# P2790: in a shortage beside critical pairs, quiet pairs lose a tenth or more of their rekeys

**Known issue.** No fix has landed.

**Found by** a model testing supply.

**Promise.** RTE11, which allows 3%. **Takes** plain use: a lasting shortage on links that also carry critical traffic.

**Steps.** `supply/check.py KEYBRAID p2790`. Two towns ask for 1.7 times what three trunks make, and critical pairs take a quarter. Sixty pairs of sites each ask for under half of a fair share.

**Expected** 99% of theirs served. **Got** 82% to 91%, in 5 of 5 seeds. With the critical pairs made normal, none was refused in 5 of 5. `modest_pairs.py` has no critical class, and so never saw it.

**Cause,** traced.

1. `for_critical` (`policy/admission.rs`) is 4 s of what critical stocks took lately. When they swing onto a trunk, their lots lower its level and raise its floor together, so it refuses all normal stocks for seconds. `lent` opens only a quarter of a second of that, and none of `held[1]`. Trunks that held over 2,000 bytes refused 36.
2. `is_worthwhile` (`policy/router.rs`) forbids the next trunk, as too dear.
3. After one refusal, `for_requests` (`policy/lots.rs`) asks for 128 bytes, so the stock no longer counts as slight.

**Fix.** Critical lots come out of a purse, refilled at the class's mean rate. A slight stock may borrow held key, detour, and ask for one key. With `supply-limits.patch`, 4 of 2,319 were refused on four fresh seeds, and no critical rekey.

**Elsewhere.** P2791, P2796, and by reading P1221.

**Test.** `bugs/cases/p2790_refused_although_there_is_key.py`.
