# P380: far pairs were refused while a map without areas spread

**Found by** a model [testing areas](../reviews/cities.md). From 330 nodes to 298, the change took 8 s to spread, and a pair that had a path was refused for 5 s of them.

**Cause.** A link that came into hearing counted as down until it was reported. Nodes with the old map pass on no report of it.

**Fix.** A change of map alone changes nothing that a node believes of a link. One that was in another area stays unheard until both ends say that it is up, or one that it is down.

**Tests.** `a_far_pair_is_served_while_only_its_source_has_an_undivided_map` in `crates/lab/sim/tests/scripted/areas.rs`, and `links_that_come_into_hearing_…` in the router's own.
