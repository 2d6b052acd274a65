# W703: a name's new holder inherits the revoked one's guarantee

The same bug as [A688](A688.md), whose page says where it stands.

**Found by** a model testing access.

**What happens.** Alice has a guaranteed rate. She is revoked, and the name is enrolled again as bulk. The nodes' map still has the guarantee, which outranks every class.

**Trigger.** Plain use: `revoke` and `enrol` in one `batch`. Under approvals, any `revoke` whose next proposal is the `enrol`.

**Promise broken.** RTE25 and OPS6 ("fresh terms").

**Cause.** Guarantees end only for names that are still revoked when the edition is staged (crates/operator/cluster/src/deployment/guarantees.rs:102). `list` enrols the name again before that (crates/operator/cluster/src/deployment/applications.rs:41).

**The same mistake elsewhere.** By reading: a revocation and enrolment that `pull` keeps from a lost race.

**Fix to try.** Call `end_guarantees_of_the_revoked` in `list`, before a revoked entry is replaced, and after `merge_revocations`.

**Runs.** 3 of 3 for each of the two functions. The controls held twice.

**Test.** `bugs/cases/w703_new_holder_inherits_a_guarantee.py`.
