# W532: a final 401 for a name that has been enrolled again

**Known issue.** A name that was revoked and then enrolled again gets 401, not `catching_up`, at a machine that has yet to hear of the enrolment. Start the application once `enrol` or `sync` exits with 0.

**Found by** a model in the last check of release 0.3.0. A second copy of a machine, which the command does not reach, gave seven such replies in the half second after it ended.

**Cause.** By [design](../../crates/site/node/src/key_service/finality.rs), the denial of a revoked name stands without any neighbour's word. That does not tell a new certificate from the revoked one.

**Fix to try.** Need a neighbour's word if the certificate is later than the revocation.

**Test.** `bugs/cases/w532_enrolled_again_unheard.py`.
