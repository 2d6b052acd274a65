# P3302: a cut that spreads from peer to peer can give a key one path although two are left

**Known issue.** If a covered site's active machine loses its peers one by one within a second, a key can take one path although two were left. It is marked so. That is about one such cut in 500 to 2,000.

**Found by** a model whose change redrew the timing of [P2040](P2040.md)'s test.

**How it shows.** In 1 of 98 runs of twenty cuts while each reply waited for a confirmation of its own, and in 4 of 98 with [one word from the standby](../decisions/round-trips.md). That neither shows nor rules out that the change made it likelier. Those runs missed a rekey in 5 and 4.

**Cause.** Not traced. P2040's page has a traced run that ended with a marked key.

**Test.** `nor_would_it_whenever_it_began`, in `crates/lab/sim/tests/scripted/standbys.rs`.
