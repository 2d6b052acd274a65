# P410: on slow disks, a flood of large calls makes critical ones miss

**Known issue.** With slow disks or long lines, a lasting flood of the largest normal calls makes half or more of a critical pair's rekeys late or `overloaded`. It was seen only with links of 100 Mbit/s.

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

**Cause.** Not traced. It is not that a call gave up its room after 80 ms: with the room held until the answer, 116 of 150 still missed, nearly all of them served late.
The bound does not count key that is relayed ahead of calls.

**Fix to try.** [One large call at a time for each destination](../unfinished/P410-large-calls-give-way.patch), for 10 s after a critical call has taken 70 ms. It has not been measured, and one far critical pair would slow all large calls for good.

**Test.** `bugs/cases/p410_large_calls_on_slow_disks.py` has the third row, on three cores, and must show it. In four runs 83 to 126 of 150 rekeys missed, and with no flood none did.
