# P51: an active machine that loses packets can drop its healthy standby

**Known issue.** An active machine whose own interface loses 5% to 30% of its packets can drop its healthy standby, and then misses rekeys until that is back in step.

**Found by** a model testing the fix of [S79](S79.md) in the simulator. At 20%, the lossy machine was still active after 7 of 60 spells of 2 s, and 96 rekeys were missed. At 40% it never was.
At 60% it always yields, but too late for up to 3 rekeys in 60 spells, by the luck of the draw, and for 1.4 on average. One took 295 ms. That case of the test is expected to fail too.

**Cause.** Such a machine passed one roll call by luck about once in ten. It now pings each peer up to eight times in turn, for at most 3 ms. Rekeys missed in 180 spells:

| Loss | 5% | 10% | 20% | 30% | 40% | 60% |
|---|---|---|---|---|---|---|
| One ping | 7 | 33 | 344 | 218 | 58 | 2 |
| Eight | 2 | 22 | 132 | 84 | 36 | 0 |

In both of the remaining cases that were traced, the lossy machine yielded for 110 ms, but its standby made no claim in that time. Once it is alone, the standby must be sent every record over the bad line.

The margin for a partner that has stalled [may add a third](../decisions/stalls-and-silence.md#how-long-to-wait-for-a-partner) to those misses.

**Fix to try.** Have a leader that yields stop leading. Send a follower only the commits that it has missed.

**Test.** `a_lossy_active_machine_loses_it` in `crates/lab/sim/tests/scripted/bad_lines.rs`.
