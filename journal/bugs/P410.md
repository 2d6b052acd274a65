# P410: on slow disks, a flood of large calls makes critical ones miss

**Found by** a model [testing](../reviews/gathering-and-the-promises.md) the bound of [P4](P4.md).

Eight normal pairs keep 80 calls for up to 128 KiB open at a node with one core, on a busy machine. A critical pair beside them rekeys 150 times in 5 s.

| Conditions | Critical rekeys missed | In release 0.2.0 |
|---|---|---|
| No delay | 0 | Not run |
| Syncs of 10 ms | 3 | Not run |
| Syncs of 30 ms | 66, 73, 71 | 99 |
| The same, with 8 calls open | 0 | Not run |
| Syncs of 10 ms, a round trip of 50 ms, and 1% loss | 108, 120, 105, 86 | 10, 3, 2 |

So on the long line this release is worse. Its delay came from a Python proxy, which may itself queue so much traffic. The node took up to 708 MB, and 0.2.0 up to 381.

**Cause.** With 2 MiB of large calls always in progress, a wait for a commit took 70 to 95 ms on average where a sync took 30, and a call's bind as long again. The bound was sized for a quick disk and a free core.

**Fix.** For 5 s after a critical or guaranteed call has spent 20 ms with the engine, large calls have only each destination's own 128 KiB. That is so low that a slow disk sets it off before any flood comes. In the third row none of 150 rekeys then missed in seven runs of nine, and 2 and 5 in the others, against 60 without it. The last row was not run again. [P3604](P3604.md) is what is left.

**Cost.** A site with critical pairs and syncs of 20 ms or more always has the smaller bound, which is about 25 Mbit/s of key for each destination. Of a burst of more than two or three of the largest calls for one destination, the rest are then refused. A critical pair's first call to a far node has the same effect for 5 s.

**Test.** `while_urgent_calls_are_slow_each_destination_has_one_large_call` in `crates/site/node/src/key_service/large.rs`, which was seen to fail without the rule. A script in `bugs/cases/p4_large_calls.py` shows the rule on a real node, and fails on the build before. [P4](P4.md)'s bursts require a critical pair to be on time beside large calls. The first script, with syncs of 30 ms, is no check: on cores that other work shared it missed 0, 19 and 31 rekeys with the fix, and 139 without.
