# A792: under approvals, one operator can crowd out another's revocation, and one is refused while a race is unsettled and a machine is down

**Closed.** Signers take turns in the list of editions that a machine passes on. And `revoke` no longer needs a current directory under approvals, during a race, or while a merge cannot be saved: it sends an edition that only revokes.

**Found by** a model reading the journal against the code.

**Where.** `journal/reviews/approvals.md`, at `39c58c8e`.

**Test.** `one_operator_cannot_crowd_out_anothers_revocation` and `a_directory_that_has_missed_a_change_can_still_revoke` in `processes/approvals.rs`, and `an_application_is_revoked_while_a_race_cannot_be_settled` in `processes/races.rs`.
