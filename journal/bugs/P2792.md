# P2792: a bulk pair is refused while a longer path has key that nobody wants

**Found by** a model testing supply.

**Promise.** B7, and RTE17: bulk gets the inflow that others leave.

**Takes** plain use, on links that hold under about 15 s of key, as after a start or a shortage.

**Steps.** `supply/check.py KEYBRAID p2792`. A batch job starts on a grid of twelve sites. `plan` gives a supply of over 1.1 throughout, second lanes included.

**Expected** no refusal. **Got** 58 to 285 of the job's 1,350 rekeys refused, in 3 of 5 seeds. The same job in the normal class lost none in 5 of 5. Five of 135 random grids showed it, and three more refused bulk for a reason that was not traced.

**Cause,** traced, and confirmed by freeing only bulk's detours. `Quote::price` (`policy/price.rs`) counts the key above the normal floor. So a link can be the cheapest while all its key is under bulk's floor. `is_worthwhile` (`policy/router.rs`) then allows a detour 15% for each second above bulk's floor. But that floor trails the level by 4 s until it reaches 9 s, so a path that costs two thirds more is allowed only on credit until then.

**Fix.** Bulk that gives way may take a path on which no link rations anyone.

**Cost.** Such a path burns more key, on links that have it to spare.

**Elsewhere.** P2796 is the same mistake in bulk's ration.

**Test.** `bulk_takes_a_longer_path_whose_key_nobody_wants`, in `crates/lab/sim/tests/scenarios/refusals.rs`. Its scenario refused 124 without the fix. The test itself was seen to fail with the fix taken out.
