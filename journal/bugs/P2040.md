# P2040: a cut that spreads from peer to peer can cost a covered site a rekey

**Known issue.** If the active machine loses its peers one by one within a second, about one such cut in 150 costs a rekey: it is late, or refused as a shortage.

**Found by** a model that began `an_isolation_that_spreads_costs_nothing_if_a_peer_goes_before_the_partner` at other times. 3 of 24 runs, of twenty cuts each, missed a rekey. It can also mark a key needlessly ([P3302](P3302.md)).

**Cause.** Not traced for a miss. In a traced run that ended with a marked key, two idle links had gone silent unnoticed. A shipment met that, and its call had waited 80 ms for a second path by the time that the machine gave way.

**Test.** `nor_would_it_whenever_it_began`, in `crates/lab/sim/tests/scripted/standbys.rs`.
