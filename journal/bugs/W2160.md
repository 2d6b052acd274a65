# W2160: a command said that nothing was changed, after its revocation had gone ahead

**Found by** a model reading the fix of [P195](P195.md). It was in no release.

**How it showed.** `admin batch -` waited for the directory's lock, with an `enrol` at a mistyped node and then `revoke amy`. The revocation went ahead, the first line was refused, and the command exited with 2. So did a lone `revoke` that went ahead and then failed.

**Cause.** Only a batch that had been made counted as a change.

**Fix.** Both commands end in `Waiting::end`, after which nothing goes ahead. If one has failed with revocations ahead of the lines that it made, it waits until they are sent, names them, and exits with 1.
Saving a revocation is now the last step of `revoke_ahead` that can fail.

**Tests.** `a_stream_that_fails_names_…` and `so_does_a_lone_revocation`, in `editions::urgent`. Neither stages a failure before the revocation has been sent.
