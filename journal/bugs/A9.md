# A9. `audit` accepted an export that a revoked machine signed

- **Found by** a model testing the clients and upgrades.
- **How it showed.** A leaked bundle signed an empty trail, which `verify --dir` called unbroken.
- **Cause.** Exports were checked against `ca.pem` alone.
- **Fix.** With `--dir`, the directory's revocations apply too, whatever date the export gives.
- **Cost.** An honest export from a machine that was since replaced needs `--ca`.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `an_export_that_a_revoked_machine_signed_passes_only_under_a_ca_that_is_named`.
