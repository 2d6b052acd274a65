# P1330: a pause is taken for a flood of handshakes

**Found by** a model testing the fix of [P460](P460.md).

**Promise.** Calls are served whenever supply exceeds demand (B7). A waiting handshake is closed only [once connections have come too fast for 2 s](../../docs/api.md).

**Trigger.** 200 callers connect at once, and the node is paused for 2.2 s after it has answered a quarter. Ten more come meanwhile. About 145 are closed. With a pause of 1.1 s, or before that fix, all are answered.

**Cause.** `Flood::on_arrival` (`crates/site/https/src/flood.rs`) excuses a stop only if its period had no turn. The turns just before the pause are in that period, and the pause counts as the oldest caller's wait. So the first arrival starts a flood, and the second closes all who were waiting.

**Fix.** A period that has lasted twice its length starts no flood.

**Cost.** After a stall, a true flood is noticed half a second later. Nothing was timed.

**Test.** `bugs/cases/p1330_pause_is_taken_for_a_flood.py`.
