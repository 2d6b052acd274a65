# A483: what one operator revoked was taken in, or undone, unchecked

**Found by** a model testing [two-person control](../reviews/approvals.md), before its release. It was found by reading the code. Every proposal took in each lone revocation, so one of an invalid name could spoil the proposal that revoked its signer. And an approver was not shown that a change undid a revoked operator's revocations.

**Cause.** Only nodes hold those revocations, so they were in no file that was checked or compared.

**Fix.** A proposal takes in only those of known applications, and `approve` lists what it would undo.

**Test.** `a_stolen_key_cannot_hold_up_its_own_revocation_and_an_approver_sees_what_is_undone` in `processes/approvals.rs`.
