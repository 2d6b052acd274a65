# A787: any two nodes can feign a recovery, and choose an `up_to` that no true one outranks

**Known issue.** While the map lists no witnesses for a site, as before `admin finalise`, any two nodes can feign its recovery.

**Found by** a model reading the journal against the code.

**Cause.** Only a site and its witnesses knew who those were, so a machine believed any two nodes. Nothing bounded `up_to`.

**Fix.** The map has each guarded site's present and former lists of witnesses. A machine needs a quorum of one, and at least two of its nodes.
It ignores an `up_to` that is above both the site's signed stamps and its own clock. The stamps alone would hold up a true recovery for ever, once the latest stay had ended.

**Remainder.** Release 0.3.0's commands refuse a map with the lists, so those wait for `finalise`. Believing nobody until then would stop every recovery, and old machines would still believe two nodes.

**Cost.** A new member of the map, `witness_lists`. A machine learns of a recovery only once it reaches the site or most of its witnesses.

**What failed.** A bundle is rehearsed with only a part of the map, in which the lists named unknown nodes. So every command refused a network with a recovery node, which only real processes showed.

**Tests.** `crates/lab/sim/tests/scripted/hostile/feigned_recovery.rs`, and `crates/keybraid/tests/processes/moves/witness_lists.rs`.
By hand, a site of a directory that 0.3.0 had made was recovered both before and after `finalise`.
