# S2421: a node's locked memory grows without end, unless it has the package's setting for its allocator

**Found by** a model [measuring memory](../decisions/creeping-memory.md). At 4,000 rekeys a second, a source grew by 47 MB in five minutes.

**Cause.** The allocator sets aside pages that have been free for 10 s, and takes them to have been given back. Locked ones cannot be, and the two kinds do not merge.

**Fix.** A node that has locked its memory makes that setting itself. The package's unit no longer does.

**Cost.** 3% to 9% of the peak rate of such a node, as measured then with the same setting. Nodes from the package paid that already.

**Test.** `bugs/cases/s2421_allocator_ignores_locked_memory.py` failed without it. It looks at the setting, since the creep itself takes a quarter of an hour to stand out. No long run was made on this build.
