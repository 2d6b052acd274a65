# P2791: refusals go on for up to 40 s after a rush, on steady links with 12% to spare

**Known issue.** No fix has landed.

**Found by** a model testing supply.

**Promise.** B7. `docs/routing.md` blames such refusals on dips in the links' rates. These links have none.

**Takes** plain use: a rush, and critical traffic on the same links.

**Steps.** `supply/check.py KEYBRAID p2791`. A rush across three trunks ends at 70 s, and demand falls to 88% of them. Critical pairs take 30% throughout.

**Expected** no refusal from 15 s after. **Got** up to 93, the last 17 to 40 s after, in 8 of 10 seeds. With the critical pairs made normal, 5 of 5 held.

**Cause.** Two were seen in traces.

1. The floor jumps when critical stocks swing onto a trunk, as in P2790.
2. With that mended, the ration stayed at `MOST_WIDENING` for over 30 s, while the trunks held 3 to 7 s of key. `Strain::widen` (`policy/strain.rs`) loosens only when the trough is 2.2 s above the floor. That must be saved from a thin surplus, which stocks take first as they refill.

**Fix.** Steer by flow as well as level: loosen a ration while its stocks are hardly being refused. `supply-limits.patch` does so. Over those ten seeds it left 24 refusals of 229, but five seeds still fail. Without that rule, its other changes doubled this bug.

**Elsewhere.** Probably P7, whose hub refuses for minutes after a rush.

**Test.** `bugs/cases/p2790_refused_although_there_is_key.py`.
