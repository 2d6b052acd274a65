# A20. A hand edit revived a revoked certificate

- **Found by** a model testing the operator's tools.
- **How it showed.** With `only_certs` taken from a name that had been enrolled again, its old certificate worked.
- **Cause.** Only the counts of revocations were compared.
- **Fix.** An edit may not widen `only_certs` or clear `revoked`.
- **Test.** In `crates/keybraid/tests/processes/checked_first.rs`: `a_hand_edit_cannot_bring_back_a_revoked_certificate`.
