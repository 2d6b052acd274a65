# P4181: after a hand-over, keys are issued for a dead node that once seemed far

**Known issue.** It takes a hand-over at the master's node while the slave's is down, and lasts about 2.5 s. The keys are not lost, but cannot be collected until that node is back.

**Found by** a model testing the fix of [P3726](P3726.md), on fc8ef192. Release 0.5.0 has it too.

**Promise broken.** KEY26: no key is issued more than 3 s after the slave's node has failed.

**Steps.** Alice asks for a key while `east` is 40 ms away. Its line becomes short, and Carol goes on asking. Pause `east`. After 4 s, send SIGTERM to `west`'s active machine.

**Expected** `peer_unreachable`, which the old machine gave. **Got** 24 keys for Alice from the heir.

**How often.** 3 of 3, and 2 of 3 if `east` hands over to a nearer machine. It showed in 1 of 3 on a busy host with no long line at all, where Alice made the first call for `east`. **Controls:** it holds if the line stays long, or after SIGKILL.

**Cause,** by reading. `Stocks::far_trusts` tells the standby only of stocks that may be far, and an heir takes any other's destination to have just been heard. But Alice is still stored as a regular, a hand-over passes on the ready keys, and the heir knows no round trip. So it treats the stock as far.

**A fix to try.** Also list a near stock that has regulars.

**Test.** `bugs/cases/p4181_heir_trusts_a_node_that_was_far.py`, expected to fail.
