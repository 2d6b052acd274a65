# L2850: after a takeover, an acknowledged key expires early, and its slave gets 400

**Found by** a model testing the core.

**Promise broken.** KEY18 and KEY1.

**Takes** a far slave, a takeover or hand-over, and a cut or a dead relay.

**Steps.** Keys live 60 s, and `east` is 130 ms away. Cut it off. Or kill its only relay, and take keys until one is ready. After 90 s, kill the active machine of `west`. At 635 s, end any cut, and Alice gets a key. Bob asks 32 s later.

**Expected** the key. **Got** 400. With the dead relay, the trail has `expired` 18 to 22 s after `issued`.

**How often.** With the cut, 2 of 2; with no takeover Bob got it. With the dead relay, 3 of 3, one by SIGTERM, and 1 of 2 with tighter timing; with no takeover she gets `shortage`.

**Cause,** by reading; the times fit. `ReadyKeys::inherit` (`crates/site/core/src/stock/source/ready.rs`) sets `bound_at` to now. The destination still counts 600 s and a lifetime from the bind, so a takeover can cost a key ten minutes. Renumbering would mend that, but a far pair takes carried keys as they are. `Ledger::on_dropped` then compares only lifetimes, and ends the key.

**Fix.** The destination's ten minutes are shared out. The run that binds a key gives it up after 570 s, and an heir, which cannot know its age, has 30 s to issue or renumber it.
Takeovers in a row, or one that waits long for its witnesses, can still outlast that. So an inherited key is also issued as `Promise::Renewed`, and is sent again if its destination drops it.

Since [K2441](K2441.md), a key whose stored age is over 570 s is not inherited. That age is only a lower bound, so the rest stays.

Storing the age in the pledge was not taken. The standby would also need to know when each record reached it, and a hand-over's list would need a new message.
`Renewed` alone is not enough: with a dead relay the key cannot be sent again.

**Cost.** An idle stock replaces its ready keys 5% more often. An heir that cannot reach the destination for 30 s discards the ready keys that it inherited.

**Test.** `crates/lab/sim/tests/scripted/distance/inherited.rs`. Each of its three fails without the fix.

The first script that showed it now cannot be staged, since the heir refuses as its control did. The second holds.
