# P2796: bulk is refused at 90% of the bound, although every link holds two minutes of key

**Found by** a model testing supply.

**Promise.** B7. **Takes** plain use: critical and bulk traffic that start together.

**Steps.** `supply/check.py KEYBRAID p2796`. Twelve nodes have a head start of 120 s. About a fifth of the flows are critical, and a fifth bulk.

**Expected** no refusal. **Got** 38 to 84 bulk rekeys refused, in 4 of 5 seeds. With the critical pairs made normal, 5 of 5 held. A hub and a grid showed it too, for up to 19 s. With a head start of 20 s, all three refused 73 to 253 rekeys, for up to a minute. With 1,200 s, none did.

**Cause.** Traced: each refusal sampled came from `Pace::admits`, with a ration of 1 to 24 bytes a second. `policy::ration` (`policy/router.rs`) takes the least ration on the cheapest path, and holds the whole stock to it without trying another path. That link rationed because it had just begun to hold half of its reserve for the critical class. `kept_from_bulk` lowered bulk's mark by as much, but then raised it again to trail the level from before the hold. So bulk's window was shut. On thinner links the hold took the same key from under bulk's gap.

**Fix.** Key that is newly set aside comes out of the mark and the gap, and not out of bulk's window. No ration binds a stock that has a path with key for it and no ration.

**Cost.** As critical traffic starts, bulk can draw on up to a window of key that normal traffic would have had.

**Test.** `bulk_that_starts_beside_critical_pairs_on_full_links_is_served`, in `crates/lab/sim/tests/scenarios/refusals.rs`. Its scenario refused 84 without the fix. On links with only 20 s of key some bulk is still refused, which is [P3641](P3641.md). The test itself was seen to fail with the fix taken out.
