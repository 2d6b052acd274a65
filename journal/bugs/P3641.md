# P3641: on links that hold 20 s of key, some bulk is refused at 90% of the bound as critical traffic starts

**Known issue.** It takes a new network, a blackout or a long shortage. Up to 70 of 10,000 rekeys are refused in the first minute, all of them bulk.

**Found by** a model fixing [P2796](P2796.md), in the simulator. That fix removed about four in five of these refusals.

**Cause,** traced. Half of the 20 s is held for critical pairs, and so is half of each link's surplus after that. The higher classes' load on one link swings by more than the 4 s that bulk may draw. When it passes the link's rate, bulk's ration there falls to nothing within seconds, and if every other path has such a link, the stock is refused.

**Test.** `bulk_that_starts_beside_critical_pairs_on_thin_links_would_be_served`, in `crates/lab/sim/tests/scenarios/refusals.rs`.
