# A787: any two nodes can feign a recovery, and choose an `up_to` that no true one outranks

**Found by** a model reading the journal against the code.

**Cause.** Only a site and its witnesses knew who those were, so a machine believed any two nodes. Nothing bounded `up_to`.

**Fix.** The map has each guarded site's present and former lists of witnesses. A machine needs a quorum of one, and at least two of its nodes.
It ignores an `up_to` that is above both the site's signed stamps and its own clock. The stamps alone would hold up a true recovery for ever, once the latest stay had ended.

Release 0.3.0's commands refuse a map with the lists. So until `finalise`, a machine takes them from each node's settings in the edition's records, which that release signs too (`crates/site/config/src/past.rs`). While it cannot read those, it believes only the site, or a recovery that it has voted for.

With no list for a site, a machine believes only that site, or a recovery that it has voted for. So `--check` refuses hand-written files in which a site has recovery nodes and no lists, and so does a reload that would bring that about. Release 0.4.0 believed any two nodes there, as 0.3.0 had.

**Cost.** A new member of the map, `witness_lists`, which hand-written maps need too. Until `finalise`, a machine parses every node's settings at each whole edition, which was not timed. A machine learns of a recovery only once it reaches the site or most of its witnesses.

**What failed.** A bundle is rehearsed with only a part of the map, in which the lists named unknown nodes. So every command refused a network with a recovery node, which only real processes showed.

**Tests.** `crates/lab/sim/tests/scripted/hostile/feigned_recovery.rs`, and `crates/keybraid/tests/processes/moves/witness_lists.rs`.
`bugs/cases/a787_recovery_before_finalise.py` shows that a true one is still believed.
By hand, before the lists came from the records, a site of a directory that 0.3.0 had made was recovered both before and after `finalise`.
