# W2621: `explain` says that nothing was wrong in a period when the pair was refused at a node that it has since left

**Found by** a model testing the operator's tools.

**Promise.** DIA1 and DIA2: it names why a pair is refused, and exits with 1 for a cause or for what it could not see.

**Takes.** Plain use: a `move` after the trouble, as an operator would make to end it.

**Steps.** Cap Alice at `west`, so that 31 of her 40 calls get `rate_limit`. Lift the cap, and move her to `north`. Run `explain alice bob` with `--since` and `--until` around those calls.

**Expected.** The cap is named, or it says that it has not looked at `west`. The exit code is 1.

**Got.** "alice at north to bob at east … Nothing keeps this pair slow or refused", and 0. She was not at `north` in that period. `report` has the episode.

**How often.** 4 of 4. The control, with no move, passes.

**Cause, traced.** `explain` in `crates/operator/dashboard/src/explain/mod.rs` asks `whereabouts` where the pair lives now. It takes timings, history and statuses only from those two nodes, whatever the period.

**Fix.** A node's answer about a pair's whereabouts also lists each one's former homes, by a move or a recovery. `explain` asks those for the pair's refusals and slow calls in the period (`explain/former.rs`), and lists one that is silent as unknown.

**Cost.** No record says when an application moved. So while a former home is silent and not retired, `explain` exits with 1 for any period. Release 0.5.0's nodes list no former homes. If the former home is the other one's present home, its refusals are found, but are put down to the caller's present site.

**Test.** `refusals_at_a_former_home_are_found`, in `crates/keybraid/tests/processes/explain.rs`.
