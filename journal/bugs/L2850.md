# L2850: after a takeover, an acknowledged key expires early, and its slave gets 400

**Known issue.** No fix has landed.

**Found by** a model testing the core.

**Promise broken.** KEY18 and KEY1.

**Takes** a far slave, a takeover or hand-over, and a cut or a dead relay.

**Steps.** Keys live 60 s, and `east` is 130 ms away. Cut it off. Or kill its only relay, and take keys until one is ready. After 90 s, kill the active machine of `west`. At 635 s, end any cut, and Alice gets a key. Bob asks 32 s later.

**Expected** the key. **Got** 400. With the dead relay, the trail has `expired` 18 to 22 s after `issued`.

**How often.** With the cut, 2 of 2; with no takeover Bob got it. With the dead relay, 3 of 3, one by SIGTERM, and 1 of 2 with tighter timing; with no takeover she gets `shortage`.

**Cause,** by reading; the times fit. `ReadyKeys::inherit` (`crates/site/core/src/stock/source/ready.rs`) sets `bound_at` to now. The destination still counts 600 s and a lifetime from the bind, so a takeover can cost a key ten minutes. Renumbering would mend that, but a far pair takes carried keys as they are. `Ledger::on_dropped` then compares only lifetimes, and ends the key.

**Fix.** Store the keys' age in the pledge. Or issue an inherited key as `Promise::Renewed`, so that it is sent again if dropped.

**Elsewhere,** not run: each further takeover resets the age again.

**Test.** `bugs/cases/l2850_inherited_key_ends_early.py`.
