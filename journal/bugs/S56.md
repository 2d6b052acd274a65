# S56: after an empty disk, a spur blocked every local call with a token

**Found by** a model testing the fixes of [L33](L33.md) and [W5](W5.md), which caused it.

**How it showed.** A lone node with a spur came back with an empty disk. Each `enc_keys` between two of its applications under an `Idempotency-Key` got `catching_up` for the rest of the run, if the pair was shielded or the spur's link was dry.

**Cause.** Such a call waited for every neighbour that showed signs of life to say which shares it kept. One that no secret can be shipped to says hello for ever, and never that.

**Fix.** A neighbour says what it keeps [without a session](L68.md), so one that keeps nothing holds up nothing.

**What lost.** A first fix skipped a neighbour with no second path on the map, and waited for any other for 10 s. That caused L68 and [W56](W56.md).
Believing a `Hello` that names no secret would be exact, but anyone can replay one.

**Tests.** The two `a_spur_` tests and `a_retry_waits_for_keepers_whose_links_come_back_late` in `scripted/keepers.rs`, and `a_neighbour_that_keeps_nothing_…` in `keepers/unheard.rs`.
