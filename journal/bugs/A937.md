# A937: a revocation made during a race is lost once its signer expires

**Found by** a model testing the fixes to the operator's commands.

**Promise broken.** `pull` keeps a revocation, and asks what to do about changes by an operator whose certificate has expired (`docs/operations.md#when-two-changes-race`).

**How it showed.** Carol was revoked during a race, and got 401. The signer's certificate then expired. Another operator ran `pull`, and replaced her machine. `sync` exited with 0, and she got keys again. The control, whose certificate lasts, held.

**Cause.** This is [A700](A700.md) without approvals. Only the nodes keep the edition that `revoke_alone` signs during a race, and they keep it aside. `Operator::survey` (`crates/operator/cluster/src/survey.rs`) believes an expired signer only under approvals (`is_alone`), or if some machine has the edition in force (`has_expired`). So it drops this one, and so does a new machine.

**Fix.** An expired operator's edition counts if it revokes anything that the directory lacks, wherever it is held. `pull` lists it and asks. Every other change but `revoke` is refused until then, since the race may have been settled while its only holder was down.

**Not chosen.** If nodes believed it, any expired key could revoke every application. So a machine that was down until the signer expired learns of it only from `pull`, as with any edition.

**Tests.** Both functions of `bugs/cases/a937_revocation_in_a_race_outlives_its_signer.py`.

**What is left breaks no promise.** `revoke` exits with 1 and names the machine that was down, and no later `sync` exits with 0 before `pull` has settled it. Until then that machine is one that has not heard, as in [A788](A788.md).

**Cost.** Such a revocation holds up every other change until an operator runs `pull --revoked-operator`. It was not timed alone.
