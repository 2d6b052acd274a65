# S3704: a recovery node stops its own pairs while it takes over a lost site's backlog

**Found by** a model testing the system's limits, on 1be23e1e. Release 0.5.0 has it too.

**Promise.** B7, B11 and SVC1, on the stated line of 10 Mbit/s. `docs/protocol.md` says that work which no call waits for takes at most half of a line.

**Takes** a backlog within the default quotas, and the loss of another site.

**Steps.** 100,000 keys wait under tokens, between applications at west whose recovery node is fifth. The kernel holds each node's line to 10 Mbit/s. A critical pair from fifth to east, which has nothing to do with west, rekeys five times a second. Kill west.

**Expected** that pair is unaffected. **Got** `overloaded` for it, on and off from 14 s after the kill, and for every call from 16 s to 25 s. In one run fifth raised `no-witnesses`, and its pair with tokens was refused 144 times in 33 s, mostly as `catching_up`.

It showed in 5 of 6 runs, one of them on quiet cores and one on 0.5.0. With 300,000 keys for slaves at east, 13 calls were refused.

**Control.** Nothing was refused with 40,000 keys, or with no limit on the lines. The script holds with 1,280 keys.

**Cause,** traced in the simulator. Every 30 s a recovery node asks the holders for the fate of each key whose deed it has. It asked about 4,096 in one burst each second, which is 140 kB for keys within the site. Beside the fetch's pages, that held up its calls. The tester had suspected the deeds that go on to the node's own recorder, but [pacing those](../decisions/serving-before-the-deeds.md#what-failed) did not help there.

**Fix.** It asks about 512 keys in each 200 ms. It also asks for smaller pages while they queue on the line.

**Cost.** A pass over a million deeds takes 6.5 minutes, where it took 4.

**Test.** `a_recovery_node_serves_its_own_pairs_while_it_fetches_a_backlog`, in `crates/lab/sim/tests/scripted/recovery/backlogs.rs`, has 20 calls refused without it. The tester's script goes by timing, and held in my runs both with the fix and without. So it is not shown that real processes had no second cause.
