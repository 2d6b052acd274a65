# P111: a survivor lost a tie to its dead heir's ballot

**Found by** a model whose change of timing made a test of single faults fail.

**How it showed.** An heir died 3 ms into a handover. The machine that had given way led again only after 190 ms, and a call went unanswered.

**Cause.** Both ballots were of round 1, and the dead run's name was the higher. The survivor then backed off, as from a living rival.

**Fix.** A waiting machine begins above whatever its own note has promised.

**Test.** `an_heir_that_dies_in_its_ballot_holds_nobody_up` in `crates/lab/sim/tests/scripted/single_faults.rs`.
