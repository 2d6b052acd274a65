# A22. `replace` missed a certificate from a renewal that lost a race

- **Found by** a model testing the operator's tools.
- **How it showed.** The old machine rejoined, and was sent new keys.
- **Cause.** `pull` overwrote the inventory with the winner's.
- **Fix.** Each losing side's keys for a machine or simulator are kept with its record, and revoked with it: at once, if either side has replaced it. A directory whose change lost to a `pull` elsewhere adds its keys when it pulls in turn.
- **Test.** In `crates/keybraid/tests/processes/races.rs`: `a_certificate_from_a_lost_renewal_is_revoked_with_its_machine`, `a_machine_that_only_the_losers_directory_knows_is_revoked_when_that_pulls`.
