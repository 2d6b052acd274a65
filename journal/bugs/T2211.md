# T2211: the search allowed nothing for a takeover in its minute of moving on

**Found by** the fault search, in seed 9897204653026, as a collected key that stayed stored.

**How it showed.** The last fault ended at 14.5 s, but a line lost 1% of its packets throughout. That made the slave's node change machines at 43.3 s. The slave read for the last time at 107 s, and the trace shows the node finishing the pair's older keys at 94.5 and 107 s. The search then waited for a later key to go, with no more reading.

**Cause.** A new run has the pair's reading as last stored, rounded down to 4 s, and does not count the pause before its start. [The manual](../../docs/api.md) says that a crash makes the minute longer. The search gave exactly 60 s.

**Fix.** Each start of a node within that minute adds two rounds of 10 s, for two starts at most. A seed with no such start is judged as before. This check is looser, by 40 s at most.

**Test.** The seed, in `crates/lab/sim/tests/search.rs`. The planted bug `KeepStrays` must still be caught there.
