# P20: one witness's restart during a cut made a node discard its reserves

**Found by** a model testing the changes of role and the witnesses.

**How it showed.** A node is cut off from all peers for 12 s, and one of its three witnesses restarts meanwhile. When the cut ends it discards every reserve that it leads, in 6 runs of 11, although the other two are a first-hand quorum. It is new with [K11](K11.md)'s fix.

**Cause.** `review_trust` waits 5 s for a silent witness, and the node's own cut used them up. If the restarted one is among the first two to answer, the third is not waited for.

**Fix.** The 5 s count again from when a quorum is present, if the witnesses that are not known to have restarted are a quorum. No stamp is confirmed meanwhile, so no reserve is spent on weaker evidence. [P21](P21.md) has since replaced this rule.

**Cost.** If the silent witness is really gone, the node begins its new lineage up to 5 s later.

**Test.** `a_node_that_was_cut_off_waits_for_the_witnesses_that_did_not_restart` in `scripted/sleepers.rs`.
