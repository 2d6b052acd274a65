# L607: a key within a site rests on keepers that the site's loss cuts off

**Known issue.** A key within a site rests on keepers that the site's loss cuts off.

**Found by** a model testing the core.

**What happens.** Alice and Anna live at `west`, with `east` as their recovery node. `west` is lost, and `recovered` shows. Anna gets `catching_up` at `east` for good, for an acknowledged key. `evacuate --stopped` and `retire-node west` exit with 0, and she still cannot collect it. Every other node runs, with its disk. Only a new link could bring the key.

**Trigger.** One lost site, in a network where one of its keepers reaches the recovery node only through it. In the script, two rings meet at `west`. It has two good neighbours on `east`'s side, but takes the other two as keepers, since their links are quicker. Every key within such a site is affected. By the same code, so is a site with just one uplink and one branch office behind it.

**Promise broken.** "Every acknowledged key can be collected", and keys within the site are safe from its retirement "if `recovered` showed first, and the recovery node keeps its disk" (`docs/recovery.md`). The threat model's limit on moved slaves is about a pair's *terms*, and its remedy is to move the slave back.

**Cause.** `crates/site/core/src/stock/keepers.rs:89` (`ranked`) orders neighbours by ring, drain and rate. It does not know of the slave's recovery node, and a ring through the site itself counts. The wrap needs *every* pad, so one such keeper is enough. No command or alarm warns of it.

**The same mistake elsewhere** (read, not run). Any neighbour is asked once a better one is 40 ms late, so a spur can become a keeper now and then in other networks too. `retire-node` does not ask whether the pads can still reach the recovery node.

**Fix to try.** For a slave with a recovery node, take as keepers only the neighbours that reach that node without this one. With one such, take one pad and mark the key. With none, refuse. Count a wrap as unsound once a change of the map breaks that.

**Runs.** `l607_keeper_behind_the_lost_site.py`: shown in 3 runs of 3. The control held.
