# L3801: the search fails an heir that starts without a key between two applications of its own site

No key was lost. The judge was older than [the heir](S2417.md).

**Found by** the fault search, on seed 13194233733766, one of 500 in which views change.

**How it showed.** The standby is paused for a second, and then deaf. The active machine issues such a key meanwhile, and is killed. The heir takes over, and the search finds a waiting key on the other disk alone.

**Cause.** Such a key needs no bind, so an heir may lack it by design. It has the deed from its recorder, and the keepers send back the pads. In the seed's trace the heir starts at 6.265 s and stores the unwrapped keys at 6.288 s, with its partner still dead. The check ended the run at the start.

**Fix.** The judge now lets a machine start without a waiting key only if the last view named it as heir, and both applications are at its node. The key must then be on that machine's own disk at the first check after half a second, so within one, which is before its partner returns. The slave must still collect it. Every other start is judged as before.
The seeds with stalls under load used to skip this check if they had such a pair, and no longer do.

**Cost.** None. The product is unchanged.

**Tests.** `the_seed_of_l3801_passes` in `crates/lab/sim/tests/search.rs`. The planted bugs `JoinBehind`, `ClaimWithAnyDisk` and `ActWithoutHeir` are still caught.
