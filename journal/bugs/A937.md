# A937: a revocation made during a race is lost once its signer expires

**Known issue.** If an operator revokes an application during a race, and that operator's certificate expires before anyone runs `pull`, the merge silently leaves the revocation out. A machine that is replaced later serves the application again.

**Found by** a model testing the fixes to the operator's commands.

**Promise broken.** `pull` keeps a revocation, and asks what to do about changes by an operator whose certificate has expired (`docs/operations.md#when-two-changes-race`).

**How it showed.** Carol was revoked during a race, and got 401. The signer's certificate then expired. Another operator ran `pull`, and replaced her machine. `sync` exited with 0, and she got keys again. The control, whose certificate lasts, held.

**Cause.** This is [A700](A700.md) without approvals. Only the nodes keep the edition that `revoke_alone` signs during a race, and they keep it aside. `Operator::survey` (`crates/operator/cluster/src/survey.rs`) believes an expired signer only under approvals (`is_alone`), or if some machine has the edition in force (`has_expired`). So it drops this one, and so does a new machine.

**Fix to try.** Let `has_expired` cover an edition that machines hold aside, so that `pull` lists it and asks.
