# P194: an edition that enrols 250,000 applications at once can take a node past 256 MB

**Known issue.** With a million applications a node takes about 200 MB in a whole edition. One that names 250,000 enrolments for the audit trails takes up to 100 MB more, and a read-only bundle about 1 GB in all. Enrol so many with `admin batch`.

**Found by** [measuring deltas](../decisions/deltas.md#measured).

**Fixed in part.** Any whole edition took 1 GB. [The decision](../decisions/whole-editions-at-a-million.md) has the figures.

| Cause | Fix |
|---|---|
| The pieces, the update and the replacement each held the 120 MB of files | Pieces wait in a file with no name, and are read from there as a stream |
| The records were parsed whole, and a node kept 500 bytes for each of its applications' keys | They are streamed too, and a key takes 20 bytes |
| Locked memory stays with the arena of the thread that used it | All work on editions shares one arena |

**What is left.** An edition is held as its text and as a list of its lines, and is copied to be checked and saved. Saving three of the copies gained nothing. The lines could be read from the text only as the trail takes them. A read-only bundle keeps its changed files in memory. Under approvals a node reads its records whole when it is sent its own files.

**Test.** `bugs/cases/p194_memory_in_a_whole_edition.py`, with a quarter of the applications and no certificates, all enrolled at once. They take 126 to 138 MB, from 185, or about 90 if the allocator can give memory back. It allows 64.
