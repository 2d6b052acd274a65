# A6. A renewed auditor's earlier certificate outlived `revoke-cert`

- **Found by** a model testing access control.
- **How it showed.** After `renew` and `revoke-cert`, the auditor read the trail with the earlier certificate.
- **Cause.** Only the one key was revoked, and nobody recorded the others.
- **Fix.** Revoking an auditor's latest key revokes the name, which covers keys that were never recorded or that a racing change issued. Once added again, the name accepts only its new keys. The upgrade does the same for auditors who were revoked before it. An operator's keys are recorded as they are renewed, and revoking one revokes the earlier ones.
- **Cost.** An operator's keys from before this release are not on record, and must be revoked one by one. A copy of the directory that shares an earlier operator key, and has made no change, loses it too.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `a_revoked_auditor_loses_every_key_even_one_from_a_change_that_raced`, `an_operators_earlier_keys_are_revoked_with_a_later_one`.
