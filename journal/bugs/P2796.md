# P2796: bulk is refused at 90% of the bound, although every link holds two minutes of key

**Known issue.** No fix has landed.

**Found by** a model testing supply.

**Promise.** B7. **Takes** plain use: critical and bulk traffic that start together.

**Steps.** `supply/check.py KEYBRAID p2796`. Twelve nodes have a head start of 120 s. About a fifth of the flows are critical, and a fifth bulk.

**Expected** no refusal. **Got** 38 to 84 bulk rekeys refused, in 4 of 5 seeds. With the critical pairs made normal, 5 of 5 held. A hub and a grid showed it too, for up to 19 s. With a head start of 20 s, all three refused 73 to 253 rekeys, for up to a minute. With 1,200 s, none did.

**Cause.** Traced: each refusal sampled came from `Pace::admits`, with a ration of 1 to 24 bytes a second. `policy::ration` (`policy/router.rs`) takes the least ration on the cheapest path, and holds the whole stock to it without trying another path. Guessed: that link rations because `ForCritical::review` (`policy/held.rs`) has just taken up to half of its reserve, which closes bulk's window.

**Fix.** No ration binds a stock that has a path with key for it and no ration. With `supply-limits.patch` this seed holds, and four fresh ones refuse 3 in all, against 154. The cases with 20 s remain. For those, the hold should grow only out of surplus inflow.

**Elsewhere.** P2792 and P2790.

**Test.** `bugs/cases/p2790_refused_although_there_is_key.py`.
