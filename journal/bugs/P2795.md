# P2795: on lines of 30 ms, a shortage makes rekeys late, and some refusals slow and wrongly named

**Known issue.** No fix has landed.

**Found by** a model testing supply.

**Promise.** B7 and B8. **Takes** plain use: a shortage, on lines of 25 to 30 ms between all nodes.

**Steps.** `supply/check.py KEYBRAID p2795`. A rush begins at 10 s, between two sites that are two hops apart.

**Expected** each rekey served in 200 ms, or refused at once as `shortage`. **Got,** in 5 of 5 seeds, 57 to 124 served late, and 56 to 123 refused after over 100 ms. In one seed 32 refusals said `overloaded` and 12 `warming_up`, which send the operator to the wrong cause. At 10 ms, 5 of 5 held. So did 30 ms with no rush, in the one seed tried.

**Cause,** by reading. `Ration::holds` (`stock/source/ration.rs`), W210's fix, answers calls from bound keys only if four round trips to the destination exceed 200 ms. Here that is false, so calls wait for a shipment. But its booking goes hop by hop, and the reply takes more time still: a rekey from stock already takes 62 ms. A call whose time runs out is named for its last wait (`awaited_by`, `stock/source/mod.rs`).

**Fix.** Decide by the measured time from ordering key to the reply, and not by four round trips. Say `shortage` for any call that found the stock empty while it was short. Neither was tried.

**Elsewhere.** By reading, slow disks lengthen the same wait, and S88's `overloaded` may be this.

**Test.** `bugs/cases/p2790_refused_although_there_is_key.py`.
