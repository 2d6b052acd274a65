# S53: under a disk quota, a lower `[audit] megabytes` did not let a node start

**Found by** a model reading the fix of [S6](S6.md), of which it is another case.

**Cause.** A start gave its reserve back only if the file system reported little room, and a user's quota is not in that report.

**Fix.** A start lengthens the reserve by 2 MB, and cuts it back. If that write is refused, it gives the reserve back, and takes the folder's size at that moment as its limit.

**Cost.** An unsynced write of 2 MB at each start. A node that met a quota keeps that limit until it restarts. A quota that shows only when a file is synced, as over NFS, is not seen.

**Test.** `under_a_quota` in `bugs/cases/s6_full_disk_cannot_start.py`. A preloaded library refuses the writes as a quota does; no kernel's quota was tried.
