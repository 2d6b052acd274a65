# P3605: a small flood of handshakes that begins from nothing leaves its first callers in silence

**Known issue.** If connections suddenly come faster than a machine can shake hands, and it is so slow or starved that it manages under 100 a second, callers in the first two seconds or so can wait over a second with no answer.

**Found by** a model fixing [P3863](P3863.md). It is what is left of [P3600](P3600.md).

**Cause.** Until 400 have come, such a flood is the same as [P1](P1.md)'s burst, whose callers must all be served however long that takes. The door cannot tell them apart, so one of the two must give way.

**Test.** `nor_would_a_small_flood_that_begins_from_nothing` in `crates/site/https/src/turns.rs`.
