# P3600: callers that dial for each call hang at a door that has fewer than 400 waiting

**Found by** `bench handshakes`, which left about 1,700 calls unanswered in 4 s on 0.5.0 and after it.

**Cause.** In a rush the newest caller goes first. With fewer than 400 waiting, the oldest were turned away only once one had waited 2 s, and only when a newcomer came from the same address. A queue that stood without growing was never found to be a flood at all.

**Fix.** A caller that has waited 0.4 s is overdue, and is either turned away or served next. It is a flood once a caller has waited 0.65 s all the same while newcomers keep up with the turns and over 400 have come in a row, or callers have been overdue for 2 s. Each caller's own timer applies that, so it needs no newcomer. An address whose own queue is draining is spared.

**Cost.** A burst of over 400 loses its overdue callers if it is still arriving after 0.65 s. A small flood still leaves callers in silence for its first 2 s or so, since it looks like [P1](P1.md)'s burst ([P3863](P3863.md)). While a smaller burst drains, newcomers wait behind its overdue callers.

**Test.** `a_flood_leaves_nobody_over_a_second_of_silence` in `crates/site/https/src/turns.rs`. Its four floods begin from nothing, and no caller after the first 400 may wait over 0.7 s.
