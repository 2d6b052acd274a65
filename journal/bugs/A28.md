# A28. `apply` withheld a restriction from a name that was enrolled again

- **Found by** a model testing the operator's tools.
- **How it showed.** It said that it left the restriction as it was, and the application had none.
- **Cause.** Enrolling reset the terms, but kept the note that a command had set them.
- **Fix.** Enrolling clears those notes.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `a_name_that_is_enrolled_again_gets_its_files_limits_and_is_listed_as_waiting_for_its_ca`.
