# A4142: a file of revocations still waited behind a large change, if it spelt a revoked name in another Unicode form

It is what the fix of [A3864](A3864.md) left. No release has it.

**Found by** a model testing that fix, on 533d7285.

**Promise.** `docs/operations.md`: a file of only revocations goes ahead. `docs/files.md`: two spellings of `zoë` are one name.

**Steps.** Those of A3864. Enrol `zoë` with one code point, and revoke it with two. Give the file the lines `revoke alice` and that second spelling.

**Expected** that Alice is refused within a second. **Got** 200 after 3 s, in 4 of 4 runs. The command then succeeds, so the file has no mistake.

**Control.** It holds if the file spells the name as it was enrolled.

**Cause** (read). `is_known` in `revoke_ahead` (`cluster/src/urgent.rs`) looks a revoked name up by its exact spelling.

**Fix.** It compares `normal_name`s, at no cost.

**Test.** `though_that_one_is_in_another_unicode_form`, in A2408's script. It fails without the fix.
