# A18. A restored backup that rotated the operator's certificate undid later revocations

- **Found by** a model testing the operator's tools.
- **How it showed.** `pull` dropped all that the lost key had signed, asked nothing and exited with 0.
- **Cause.** Whatever a revoked key had signed was taken for a thief's.
- **Fix.** Only the operator can tell. If such changes revoke anything, or most machines have them, `pull` changes nothing until it gets `--revoked-operator keep` or `drop`. The merge skips only the editions so named, and until then link simulators get only revocations. Keeping them by default was weighed, but would make a thief's retirement of every node final.
- **Cost.** Undoing a thief's revocations takes the option.
- **Test.** In `crates/keybraid/tests/processes/certificates/revocations.rs`: `only_the_operators_word_undoes_what_a_revoked_key_has_revoked`.
