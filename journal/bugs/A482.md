# A482: `pull` believed an edition that lacked approvals

**Found by** a model testing [two-person control](../reviews/approvals.md), before its release. It was found by reading the code. One machine with an unapproved edition could put it in every directory. The next approval would have covered it unseen.

**Cause.** Only nodes counted signatures.

**Fix.** A directory counts them too, unless most machines have the edition in force.

**Test.** `no_directory_takes_an_unapproved_change_from_one_machine` in `processes/approvals.rs`.
