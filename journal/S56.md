# S56: after an empty disk, a spur blocked every local call with a token

**Found by** a model testing the fixes of [L33](L33.md) and [W5](W5.md), which caused it.

**How it showed.** A lone node with a spur came back with an empty disk. Each `enc_keys` between two of its applications under an `Idempotency-Key` got `catching_up` for the rest of the run, if the pair was shielded or the spur's link was dry.

**Cause.** Such a call waited for every neighbour that showed signs of life to say which shares it kept. One that no secret can be shipped to says hello for ever, and never that.

**Fix.** A neighbour with no second path on the map keeps no shielded share, so neither `enc_keys` nor `dec_keys` waits for it.
Any other is waited for only in the run's first 10 s, or until 1 s after a call last found that no neighbour at all had answered.

Believing a `Hello` that names no secret would be exact, but anyone can replay one.

**What is left.** A retry gets new keys if a keeper is still out of reach by then, as it does when that keeper is down.
If a link's removal takes a shielded share's second path and the node then loses its disk, the slave gets 400, where it got `catching_up` until the path was back.

**Tests.** The two `a_spur_` tests and `a_retry_waits_for_keepers_whose_links_come_back_late` in `scripted/keepers.rs`.
