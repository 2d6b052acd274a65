# A41. After a revocation that went ahead and a `pull`, `install-cert` revived the revoked certificate

- **Found by** a model testing the fixes to `admin`. It is another case of [A30](A30.md), and came from [A33](A33.md)'s fix.
- **How it showed.** A second operator pulled the revocation and signed it. After `enrol`, the leaked certificate could be installed, and got keys.
- **Cause.** The time and the keys in use were noted only by the directory that first made a revocation, and an edition with no files does not carry them.
- **Fix.** They are noted for each revocation that the directory's last edition lacks, wherever it comes from.
- **Test.** In `crates/keybraid/tests/processes/held_back.rs`: `whoever_signs_a_revocation_that_went_ahead_ends_the_key_that_was_in_use`.
