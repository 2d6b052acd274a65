# A787: any two nodes can feign a recovery, and choose an `up_to` that no true one outranks

**Known issue.** In a network whose files are written by hand and not signed, any two nodes can feign the recovery of a site for which the map has no `witness_lists`. List them there.

**Found by** a model reading the journal against the code.

**Cause.** Only a site and its witnesses knew who those were, so a machine believed any two nodes. Nothing bounded `up_to`.

**Fix.** The map has each guarded site's present and former lists of witnesses. A machine needs a quorum of one, and at least two of its nodes.
It ignores an `up_to` that is above both the site's signed stamps and its own clock. The stamps alone would hold up a true recovery for ever, once the latest stay had ended.

Release 0.3.0's commands refuse a map with the lists. So until `finalise`, a machine takes them from each node's settings in the edition's records, which that release signs too (`crates/site/config/src/past.rs`). While it cannot read those, it believes only the site, or a recovery that it has voted for.

**Remainder.** With no edition and no lists, none of a machine's files names another site's witnesses. Take a site that is lost, whose witnesses R and S say so, and one that is only cut off from this machine, of which R and S are no witnesses and say the same. The machine has the same files and messages in both. Release 0.3.0 recovers the first, so it must believe the second. Machines that still run 0.3.0 believe any two nodes too.

**Cost.** A new member of the map, `witness_lists`. Until `finalise`, a machine parses every node's settings at each whole edition, which was not timed. A machine learns of a recovery only once it reaches the site or most of its witnesses.

**What failed.** A bundle is rehearsed with only a part of the map, in which the lists named unknown nodes. So every command refused a network with a recovery node, which only real processes showed.

**Tests.** `crates/lab/sim/tests/scripted/hostile/feigned_recovery.rs`, and `crates/keybraid/tests/processes/moves/witness_lists.rs`.
`bugs/cases/a787_recovery_before_finalise.py` shows that a true one is still believed.
By hand, before the lists came from the records, a site of a directory that 0.3.0 had made was recovered both before and after `finalise`.
