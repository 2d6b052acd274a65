# P3702: if pairs rekey at the same instant, refusals go on for 17 s after an overload

**Found by** a model testing the system's limits, on 1be23e1e. It came with the bound on the admitted rate (240a3743), and 0.5.0 does not have it.

**Promise.** SVC27, that refusals outlast an overload by 2 s at most, and SVC1.

**Takes** pairs that rekey on the same tick, and a few seconds' lack of CPU.

**Steps.** 1,000 normal pairs rekey at the start of each second. The master's node has one core, and serves them all. Sixteen other processes share that core for 6 s.

**Expected** full service within 2 s of their end. **Got** refusals for 17 s, in 3 of 3 runs. They fell slowly from about 700 of each 1,000, and cost 5,668 to 6,041 rekeys after the excused 2 s. The machine was idle for most of each second.

With 900 pairs and eight such processes for 4 s, refusals lasted 16 s in one run and 2 s in another. With 800 pairs and eight processes they ended at once, in two runs. With 1,500 pairs, whose burst nearly fills the 200 ms, one run refused over half for all of its 29 s.

**Control.** Release 0.5.0 refused only in the first second after the same fault. With no other process, service holds.

**Cause.** In `node/src/key_service/throttle.rs`, each refusal keeps the bound in force for `LIFTED_AFTER`, a second. The next burst begins less than a second after the last one's final refusal, so the bound is never lifted. `observe` counts the idle time between bursts as one step of 20 ms. So `usual`, which fell in the overload, rises by only a few percent a second, and the bucket holds only 15 ms of that rate.

**Fix.** The bound is lifted 0.2 s after its last refusal. It returns early only for requests that have kept coming for 0.2 s, which no burst does. And a long line refuses calls only while requests are still arriving.

**Cost.** None was found. An overload that pauses for 0.2 s starts again from the rate that was lately admitted.

**Test.** `pairs_that_ask_on_the_same_tick_are_served_as_soon_as_an_overload_is_over` in `crates/site/node/src/key_service/throttle.rs`, which fails if the bound lasts a second.
