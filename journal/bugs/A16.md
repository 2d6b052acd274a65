# A16. A leaked key was certified again

- **Found by** a model testing the operator's tools.
- **How it showed.** After `revoke` and `enrol`, `sign` took a request for the leaked key, and `install-cert` took the revoked certificate.
- **Cause.** The guard knew only the key in the application's file, and only until the next certificate.
- **Fix.** The inventory records each key that an application is certified for, with how often its name had been revoked by then. A key from before the last revocation is refused for any holder, in every copy of the directory. Races merge the record.
- **Cost.** About 50 bytes and the name for each application, in `records.json`. Of the keys from before this release, only the one in the directory's file is known.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `no_copy_of_the_directory_certifies_a_key_that_a_revoked_name_once_had`.
