# P380: far pairs are refused while a map without areas spreads

**Known issue.** When a network falls to 300 linked nodes or fewer, pairs between cities can be refused as `shortage` until the nodes between them have the new map.

**Found by** a model [testing areas](../reviews/cities.md). From 330 nodes to 298, the change took 8 s to spread, and a pair that had a path was refused for 5 s of them.

**Cause.** A link that comes into hearing counts as down until it is reported. Nodes with the old map pass on no report of it.

**Fix to try.** Treat such a link as unheard until its first report. `links_that_come_into_hearing_wait_for_reports` demands the opposite today.

**Test.** `a_far_pair_would_be_served_while_only_its_source_has_an_undivided_map` in `crates/lab/sim/tests/scripted/areas.rs`.
