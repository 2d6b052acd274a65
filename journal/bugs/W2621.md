# W2621: `explain` says that nothing was wrong in a period when the pair was refused at a node that it has since left

**Known issue.** No fix has landed.

**Found by** a model testing the operator's tools.

**Promise.** DIA1 and DIA2: it names why a pair is refused, and exits with 1 for a cause or for what it could not see.

**Takes.** Plain use: a `move` after the trouble, as an operator would make to end it.

**Steps.** Cap Alice at `west`, so that 31 of her 40 calls get `rate_limit`. Lift the cap, and move her to `north`. Run `explain alice bob` with `--since` and `--until` around those calls.

**Expected.** The cap is named, or it says that it has not looked at `west`. The exit code is 1.

**Got.** "alice at north to bob at east … Nothing keeps this pair slow or refused", and 0. She was not at `north` in that period. `report` has the episode.

**How often.** 4 of 4. The control, with no move, passes.

**Cause, traced.** `explain` in `crates/operator/dashboard/src/explain/mod.rs` asks `whereabouts` where the pair lives now. It takes timings, history and statuses only from those two nodes, whatever the period.

**Fix.** Ask the former homes too, which the enrolment lists in `moved_from`. At least, add a line to `unknown` for each former home that was not asked.

**Elsewhere.** By reading, the same follows a slave's move, `evacuate`, and `evacuate --back` after a recovery.

**Test.** `bugs/cases/w2621_explain_forgets_a_former_home.py`.
