# A2408: a revocation among other changes in a batch file, or under approvals, waits behind a large change

**Known issue.** With a million applications that can be 20 s. `admin revoke` goes ahead of such a change, unless it needs approval. So does [a file of only revocations](A3685.md).

**Found by** a model listing what release 0.5.0 left open, among the limits of [P195](P195.md).

**Cause.** A whole edition holds the directory's lock until it has been sent. Only a revocation that is a command of its own, or a line from a pipe, goes ahead without the lock. A file's lines make one change, which a mistake must undo whole. A proposal is made on the edition that it follows.

**A fix to try.** Send a file's revocations ahead once all of its other lines have been checked, which today takes the lock. Under approvals, let a lone revocation be approved apart from any edition.

**Test.** `bugs/cases/a2408_revocation_in_a_batch_file.py`. None shows it under approvals.
