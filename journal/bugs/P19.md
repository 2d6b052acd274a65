# P19: a batch that was refused for lack of a second path starved other pairs

**Found by** a model testing the changes of role and the witnesses.

**How it showed.** While one of two relays was down, a critical master with `refuse_single_path` asked five times for a large batch, and gave up. When the relay was back, its stock filled for nobody, and a pair that used a quarter of the supply got `shortage` for 9 to 12 s.

**Cause.** What was left of [P5](P5.md). Every request counted as demand, but only one refused for lack of key lapsed. So a batch that ended in `peer_unreachable`, `catching_up` or `quota` did the same.

**Fix.** Every request that leaves a stock with no keys lapses after 2 s. Only a refusal of at least a quarter of its size puts that off, or a small pair that went on being refused would keep the batch alive.

**Test.** `a_batch_that_was_given_up_takes_no_more_key_whatever_it_was_refused_for` in `scripted/supply/hitches.rs`. With nothing lapsing, its three cases burn 32 to 115 kB of pad after the batch is given up, and now under 400 bytes.
