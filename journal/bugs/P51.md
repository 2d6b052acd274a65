# P51: an active machine that loses some packets can keep the node

**Known issue.** An active machine whose own interface loses 5% to 30% of its packets can drop its healthy standby, and then misses rekeys until that is back in step.

**Found by** a model testing the fix of [S79](S79.md) in the simulator. At 20%, the lossy machine was still active after 7 of 60 spells of 2 s, and 96 rekeys were missed. At 40% it never was.
At 60% it always yields, but in 1 spell of 60 too late for one rekey, which took 295 ms. That case of the test is expected to fail too.

**Cause.** The vote goes by one roll call, which such a machine passes by luck about once in ten. Once it is alone, the standby must be sent every record over the bad line.

**Fix to try.** Rank the machines by their recent roll calls, and not by the last alone. Send a follower only the commits that it has missed.

**Test.** `a_lossy_active_machine_loses_it` in `crates/lab/sim/tests/scripted/bad_lines.rs`.
