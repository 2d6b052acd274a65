# P3600: callers that dial for each call hang at a door that has fewer than 400 waiting

**Found by** `bench handshakes`, which left about 1,700 calls unanswered in 4 s on 0.5.0 and after it.

**Cause.** In a rush the newest caller goes first. With fewer than 400 waiting, the oldest were turned away only once one had waited 2 s, and only when a newcomer came from the same address. A queue that stood without growing was never found to be a flood at all.

**Fix.** A caller that has waited 0.4 s is overdue, and is either turned away or served next. It is a flood once a caller has waited 0.65 s all the same while newcomers keep up with the turns, or callers have been overdue for 2 s. Each caller's own timer applies that, so it needs no newcomer. An address whose own queue is draining is spared.

**Cost.** A burst that is still arriving when its oldest caller has waited 0.65 s loses its overdue callers, where it had 2 s. While a smaller burst drains, newcomers wait behind its overdue callers.

**Test.** `a_flood_of_any_size_leaves_nobody_a_second_of_silence` in `crates/site/https/src/turns.rs`, which fails on the old rule. `a_burst_that_takes_a_second_to_arrive_is_served_in_full` holds [P1](P1.md)'s side.
