# K2441: each restart of the master's node started a key's lifetime again

**Found by** a model listing what release 0.5.0 left open, in the threat model's limits.

**How it showed.** A key never expired while its master's node restarted more often than `key_lifetime_s`. A takeover or a lost disk did the same.

**Cause.** A key's age was only in memory, and its lifetime was counted from its load.

**Fix.** Each copy of a key is stored with its age and lifetime, as of a moment in its node's running time, which adds up across runs. An end that has lost its disk has them back from the other end. [The decision](../decisions/ages-of-keys.md) has the design, and what was not taken.

**Elsewhere.** [K2403](K2403.md) and [K2531](K2531.md) had the same root. An heir no longer inherits a ready key whose stored age leaves it no time ([L2850](L2850.md)). So did [K3662](K3662.md), of a stopped copy's keys.

**Cost.**

- About 12 bytes for each key in a page or a log, 3 in a deed, and 16 with each owner that is told.
- An idle node that holds keys makes a commit 64 times in a lifetime, which is every 56 s by default.
- A restart of the slave's node no longer takes away the ten minutes that it adds while the source is silent, and those now count from the issue.
- It holds only after `finalise`, since release 0.5.0 would not keep the running time up.

**Tests.** `a_key_expires_although_its_masters_node_restarts_often` and the next three, in `crates/lab/sim/tests/scripted/delivery/ages.rs`. The first was an expected failure before the fix.
The fault search now looks for each key once it must be gone (`search/ages.rs`). Before the fix that failed 23 of 300 seeds that bring back settings, and 32 of 100 that lose nodes.
