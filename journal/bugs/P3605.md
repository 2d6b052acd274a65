# P3605: a small flood of handshakes leaves its first callers in silence

**Known issue.** If connections suddenly come faster than a machine can shake hands, and it is so slow or starved that it manages under 100 a second, callers in the first two seconds or so can wait over a second with no answer.

**How it shows.** `bench handshakes` on a host with about half the CPU that it needs left 661 to 1,835 of its first 4 s of calls unanswered, since each of its 50 nodes has only a small flood. Release 0.5.0 left 2,656 to 2,833.

**Found by** a model fixing [P3863](P3863.md). It is what is left of [P3600](P3600.md).

**Cause.** Until 400 have come, such a flood is the same as [P1](P1.md)'s burst, whose callers must all be served however long that takes. The door cannot tell them apart, so one of the two must give way.

No rule can spare both. Take a door that shakes 100 hands a second, and 300 callers that come at once. For the first second, nothing shows whether more will follow. If nobody is turned away by then, 200 have met a second of silence. If anybody is, a burst that could have been served has failed in part. We chose to serve the burst.

**Tried.** Counting the dials that came before the queue made a flood known within 0.7 s at a site that is often dialled, but turned away that site's bursts ([P4102](P4102.md)).

**Test.** `its_first_callers_would_wait_no_longer_than_the_rest` and `nor_would_those_at_a_slower_door` in `crates/site/https/src/turns.rs`. The first has P3600's four floods and its first limit of 0.7 s, and their longest waits are 0.75, 1.0, 0.52 and 0.47 s.
