# P194: a whole edition of a million applications took 1 GB at each node

**Found by** [measuring deltas](../decisions/deltas.md#measured).

**Causes and fixes.** [The decision](../decisions/whole-editions-at-a-million.md) has the figures.

| Cause | Fix |
|---|---|
| The pieces, the update and the replacement each held the 120 MB of files | Pieces wait in a file with no name, and are read from there as a stream |
| The records were parsed whole, and a node kept 500 bytes for each of its applications' keys | They are streamed too, and a key takes 20 bytes |
| Locked memory stays with the arena of the thread that used it | All work on editions shares one arena |

**Limits.** A read-only bundle keeps its changed files in memory, and so still needs about 1 GB. Under approvals a node reads its records whole when it is sent its own files.

**Test.** `bugs/cases/p194_memory_in_a_whole_edition.py`, with a quarter of the applications and no certificates.
