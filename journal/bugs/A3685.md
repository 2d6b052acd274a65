# A3685: a file of revocations waits behind a large change

It is the part of [A2408](A2408.md) that needs no other line to be checked. With a million applications the wait could be 20 s.

**Found by** a model listing what release 0.5.0 left open.

**Cause.** A file's lines make one change, which a mistake must undo whole. So none went ahead without the directory's lock.

**Fix.** A file of under 1,000 lines, all of them revocations, goes ahead whole if each name is enrolled. No other mistake is possible in such a file.

**Cost.** Those revocations hold even if the command then fails, as a lone one does.

**Tests.** `of_only_revocations` and the next in `bugs/cases/a2408_revocation_in_a_batch_file.py`. A file with one revocation was A2408's expected failure.
