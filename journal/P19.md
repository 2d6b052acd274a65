# P19: a batch that was refused for lack of a second path starves other pairs

**Found by** a model testing the changes of role and the witnesses. **Open.**

**How it shows.** While one of two relays is down, a critical master with `refuse_single_path` asks five times for a large batch, and gives up. When the relay is back, its stock fills for nobody, and a pair that uses a quarter of the supply gets `shortage` for 9 to 12 s. `9f647e8` does the same.

**Cause.** What is left of [P5](P5.md). `refuse` in `stock/source/mod.rs` lets demand lapse only after a shortage with a second path found, but every request is counted as demand. By the code, one that ends in `peer_unreachable` is not forgotten either.

**Fix to try.** Let the demand of every refused request lapse, whatever the refusal. It was not attempted.

**Test.** `bugs/cases/p19_batch_refused_for_one_path_starves_others.py`, which fails by timing.
