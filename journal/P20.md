# P20: one witness's restart during a cut made a node discard its reserves

**Found by** a model testing the changes of role and the witnesses. **Open.**

**How it shows.** A node is cut off from all peers for 12 s, and one of its three witnesses restarts meanwhile. When the cut ends it discards every reserve that it leads, in 6 runs of 11, although the other two are a first-hand quorum. It is new with [K11](K11.md)'s fix.

**Cause.** `review_trust` waits 5 s for a silent witness, and the node's own cut used them up. If the restarted one is among the first two to answer, the third is not waited for.

**Fix to try.** Count the 5 s from when a quorum is present again, if the witnesses not known to have restarted are a quorum. A draft in `review_trust` passed the script once, the scripted tests, the scenarios and the search, but is not merged. It delays a new lineage by up to 5 s.

**Test.** `bugs/cases/p20_one_restart_in_a_cut_discards_reserves.py`, which needs root and fails by timing.
