# S350: a key within a lost site does not follow its slave beyond the recovery node

**Known issue.** If a recovered slave is moved on to a third node, its waiting keys from masters of the same lost site get 503 until that site is back. If the site is retired instead, they get 400. Collect them before such a move.

**Found by** [a test of lost sites](../reviews/lost-sites.md), on real processes: 40 of 40 such keys. Keys from other nodes were all collected.

**Cause.** Only the recovery node has the wrap and its mask, and keepers send pads only to the slave's present home. A former home forwards only the keys in its ledger.
So the slave fares as one with no recovery node does.

**A fix** would have the recovery node rebuild the key when the new home seeks it, ship it, and note that it has been read. Keepers would then have to send pads to a former home, which the threat model does not trust with them.

**Test.** `a_key_within_a_lost_site_follows_its_slave_beyond_the_recovery_node` in `crates/lab/sim/tests/scripted/recovery.rs`.
