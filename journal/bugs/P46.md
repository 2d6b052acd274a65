# P46: a split between first and second machines can leave sites on both sides

**Known issue.** A split between all first and all second machines can leave sites on both sides, which then cannot reach each other until it ends.

**Open.** **Found by** a model testing the core.

**How it showed.** One of three quiet sites was active on its standby, and the cut took hold of each connection at a time of its own. In 6 of 11 runs the sites ended on both sides, where they cannot reach each other.
No key is lost or wrong. Rekeys between the sides are refused until the split ends.

**Cause.** A machine that misses its partner pings its voters and the peers that it knows, and lets the partner claim first only if some are silent. The simulator shows two ways for none to be:

- The split parts a site's own machines first. Whichever claims first wins, and the other falls behind, so it cannot take over when the rest of the split comes.
- A standby has heard from no other site that has one. It pings only its voters, which both sides reach, so it claims at once. Voters now [hear such a machine first](S79.md) at every site alike, which mends the one case that showed this.

**Why it is not fixed.** In the first case nothing yet tells the split from a broken cable between the two machines. Always preferring the first machine would delay every such takeover.

**Tests.** `voters::also_if_the_split_parts_each_sites_own_machines_first`, which is expected to fail, and `voters::also_if_a_standby_has_not_heard_from_the_other_sites`.
