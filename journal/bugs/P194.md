# P194: a whole edition of a million applications takes 1 GB at each node

**Known issue.** With a million applications, a node takes 0.9 to 1.1 GB while a whole edition arrives, against a goal of 256 MB. Give it that much, or it may be killed at each `sync`.

**Found by** [measuring deltas](../decisions/deltas.md#measured). Between whole editions it takes about 210 MB. One comes with any change but to applications, and after each 16 MiB of deltas.

**Cause.** The pieces, the update and the replacement each hold the 120 MB of files, and the new index is built beside the old one.

**Fix to try.** Write pieces to disk as they come, and build the index from that file. A whole edition that only takes in deltas could keep the index that the node has.

**Test.** `bugs/cases/p194_memory_in_a_whole_edition.py`. Its 250,000 applications have no certificates, and took 185 MB, or 125 MB before [each enrolment was named](L1261.md).
