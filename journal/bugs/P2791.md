# P2791: refusals go on for up to 40 s after a rush, on steady links with 12% to spare

**Known issue.** It is mended in part. About half of all runs still refuse a few rekeys 5 to 30 s after a rush.

**Found by** a model testing supply.

**Promise.** B7. `docs/routing.md` blames such refusals on dips in the links' rates. These links have none.

**Takes** plain use: a rush, and critical traffic on the same links.

**Steps.** `supply/check.py KEYBRAID p2791`. A rush across three trunks ends at 70 s, and demand falls to 88% of them. Critical pairs take 30% throughout.

**Expected** no refusal from 15 s after. **Got** up to 93, the last 17 to 40 s after, in 8 of 10 seeds. With the critical pairs made normal, 5 of 5 held.

**Cause.** Two were seen in traces.

1. The floor jumps when critical stocks swing onto a trunk, as in P2790.
2. With that mended, the ration stayed at `MOST_WIDENING` for over 30 s, while the trunks held 3 to 7 s of key. `Strain::widen` (`policy/strain.rs`) loosens only when the trough is 2.2 s above the floor. That must be saved from a thin surplus, which stocks take first as they refill.

**Fix, in part.** The first cause is mended with [P2790](P2790.md). A link now also judges within about 2 s, from its bookings, that refusals have fallen to 70% of what they were. It then forgets its ration [over 10 s](P4081.md) and gives back its savings, which the critical floor used to swallow. A stock that is seldom refused may take any detour that has no more scarce links than its cheapest path.

**What is left.** The trunks leave a rush with 1 to 3 s of key above their floors, and refill from a surplus of 12%, less check values. Prices swing the load between them by more than that, so now and then all three are low at once. A link that [waits for refusals before it rations again](P4080.md) did not end them: on 16 seeds, 7 runs still refused some from 5 s after the rush. Damping the ration, larger savings and slower floors each moved the count by less than the seeds do. [The decision](../decisions/refusing-while-there-is-key.md) has those attempts, and the figures for whole networks, where bulk is still refused for up to 40 s.

**Test.** `next_to_nothing_is_refused_from_15_s_after_a_rush`, in `crates/lab/sim/tests/scenarios/refusals.rs`. It allows 10 refusals a run from 15 s after the rush, where there were about 50. Its demand for none from 5 s after is expected to fail. The test itself was seen to fail with the fix taken out.
