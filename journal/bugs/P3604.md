# P3604: where syncs take most of a call's time, even one large call at a time makes critical ones late

**Known issue.** With syncs of 60 ms or more and links of 100 Mbit/s, a lasting flood of the largest calls makes some or most of a critical pair's rekeys late. With 30 ms a few can be.

**Found by** a model fixing [P410](P410.md), of which it is the remainder.

**How it shows.** In P410's flood, a critical pair missed 3, 18 and 69 of 150 rekeys with syncs of 60 ms, and 96 and 46 with 70. With no flood it missed none.

**Cause.** Not traced. A rekey waits for two syncs, which leaves it under 60 ms. Each destination may still have one call of 128 KiB in progress, and the node has one core for that, for the key that it relays ahead, and for its store.

**Fix to try.** Leave a gap between a destination's large calls that grows with the urgent calls' time. That would refuse nearly all large calls on such a disk.

**Test.** `bugs/cases/p3604_large_calls_on_very_slow_disks.py`, with syncs of 70 ms.
