# S2421: a node's locked memory grows without end, unless it has the package's setting for its allocator

**Known issue.** Start it with `MALLOC_CONF=dirty_decay_ms:0`, as the package's unit and the container's image do.

**Found by** a model [measuring memory](../decisions/creeping-memory.md). At 4,000 rekeys a second, a source grew by 47 MB in five minutes.

**Cause.** The allocator sets aside pages that have been free for 10 s, and takes them to have been given back. Locked ones cannot be, and the two kinds do not merge.

**A fix to try.** [A patch](../unfinished/creeping-memory.patch) makes that setting wherever memory is locked. It costs 3% to 9% of the peak rate, and needs a long run on quiet cores.

**Test.** `bugs/cases/s2421_allocator_ignores_locked_memory.py`. It shows the cause, since the creep itself takes a quarter of an hour to stand out.
