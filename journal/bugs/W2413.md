# W2413: `doctor` can call a site fit whose rare stalls make rekeys late

**Known issue.** It was wrong on 2 of 21 loads. In each, the longest rekey was within 30 ms of the 200.

**Found by** a model [trying `doctor` on loads that it was not tuned on](../decisions/diagnosis.md#a-rekey-meets-one-stall).

**Cause.** One long stall is only a note, so that a single hitch of the host fails no site. A node with no standby notices a stall only by its next timer, and so reads it short. `--config` watches for 12 s, and can miss stalls that are further apart.

**A fix to try.** Judge by the calls that were late, over the last hour of the node's history.

**Test.** `a_site_would_be_unfit_for_one_stall_that_makes_a_rekey_late`, in `crates/operator/dashboard/src/diagnosis/tests.rs`.
