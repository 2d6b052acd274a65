# A688: a name that is revoked and enrolled again in one batch keeps its guarantees

**Closed.** A revoked name's guarantees end before it is enrolled again.

**Found by** a model testing the operator's tools.

**How it showed.** The new holder of the name has the revoked holder's guaranteed rate, which outranks every class, even if it is enrolled as `bulk` or at another node. `export` and the map in force both list the guarantee.

**Trigger.** A `batch` file with `revoke alice` and then `enrol alice ...` within the same 1,000 lines. As two commands, they end the guarantee. From a pipe it depends on whether the lines arrive together. No fault is needed.

**Promise broken.** RTE25 (docs/planning.md: "A revocation ends the application's guarantees") and OPS6 ("with fresh terms").

**Cause.** `Deployment::revoke` (crates/operator/cluster/src/deployment/applications.rs:123) only sets the flag. Guarantees end in `book_guarantees` (deployment/guarantees.rs:102), as the change is staged, and by then the name is enrolled again. `end_guarantees_of_the_revoked` (line 95) exists to prevent just this, but only `take_deltas` calls it.

**The same mistake elsewhere.** None found. In such a batch the old certificate got 401, the old keys 400 and an old token new keys, IDs rose, and a cap was dropped.

**Runs.** `bugs/cases/a688_new_holder_inherits_a_guarantee.py`: 2 of 2, and once by hand. The control held.
