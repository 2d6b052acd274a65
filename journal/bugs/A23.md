# A23: `revoke` turns a leaked certificate into another application's

**Found by** a model testing the clients and connectors.

**How it showed.** A certificate had the common name `dave`, and another application as its alternative name. After `revoke dave` it collected that one's keys.

**Cause.** A revoked name read as one that was never enrolled, so the alternative name was taken.

**Fix.** A certificate's name is chosen among all that were ever enrolled, and only then checked.

**Test.** `revoking_a_certificates_name_does_not_give_it_another` in `crates/keybraid/tests/processes/certificates/standing.rs`.
