# A25. A race voided a `revoke` and a `retire-link`

- **Found by** a model testing the operator's tools.
- **How it showed.** The winner had revoked and enrolled the name itself, which absorbed the loser's revocation. The loser's retired link stayed in use.
- **Cause.** Counts were merged by taking the greater, and links were not in the set.
- **Fix.** Each revocation of a name draws a mark, and the count is that of all marks known. Retired links enter the set by their ends and generation, and a node drops one as soon as it hears.
- **Cost.** If two operators revoke one name at once and one enrols it again, it must be enrolled once more.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `enrolling_again_does_not_answer_another_operators_revocation`, `a_link_stays_retired_after_a_race`.
