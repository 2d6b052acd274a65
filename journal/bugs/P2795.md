# P2795: on lines of 30 ms, a shortage makes rekeys late, and some refusals slow and wrongly named

**Found by** a model testing supply.

**Promise.** B7 and B8. **Takes** plain use: a shortage, on lines of 25 to 30 ms between all nodes.

**Steps.** `supply/check.py KEYBRAID p2795`. A rush begins at 10 s, between two sites that are two hops apart.

**Expected** each rekey served in 200 ms, or refused at once as `shortage`. **Got,** in 5 of 5 seeds, 57 to 124 served late, and 56 to 123 refused after over 100 ms. In one seed 32 refusals said `overloaded` and 12 `warming_up`, which send the operator to the wrong cause. At 10 ms, 5 of 5 held. So did 30 ms with no rush, in the one seed tried.

**Cause,** by reading. `Ration::holds` (`stock/source/ration.rs`), W210's fix, answers calls from bound keys only if four round trips to the destination exceed 200 ms. Here that is false, so calls wait for a shipment. But its booking goes hop by hop, and the reply takes more time still: a rekey from stock already takes 62 ms. A call whose time runs out is named for its last wait (`awaited_by`, `stock/source/mod.rs`).

**Fix.** Calls are answered from bound keys if two fetches, by the measured time of a booking, would outlast a call. That begins as soon as routing refuses the stock's order ahead, and no longer waits for a call to go without. Only a pair that seldom asks still waits for a shipment.

**Cost.** In a shortage, a call that might have been served after 180 ms is refused at once. The rule lasts 2 s after routing last had too little, where it lasted 1 s.

**Test.** `a_shortage_on_lines_of_30_ms_is_told_at_once_and_makes_no_rekey_late`, in `crates/lab/sim/tests/scenarios/refusals.rs`. Without the fix its scenario had 59 late rekeys and 92 slow refusals. The test itself was seen to fail with the fix taken out.
