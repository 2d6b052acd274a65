# S350: a key within a lost site did not follow its slave beyond the recovery node

**Found by** [a test of lost sites](../reviews/lost-sites.md), on real processes.

**How it showed.** A recovered slave was moved on to a third node. All 40 of its waiting keys from masters of the same lost site got 503, and 400 once that site was retired.

**Cause.** Only the recovery node had the wrap and its mask, and keepers send pads only to the slave's present home.

**Fix.** The wrap follows the slave, and its present home opens it. The recovery node answers that home's search with the deed, and the wrap's text without the mask. Keepers send pads by the same rule as before.
The recovery node stores what becomes of the key at each home, as any holder does. A former home that knows a key to be finished says so.

**Tests.** `a_key_within_a_lost_site_follows_its_slave_beyond_the_recovery_node` and the next in `crates/lab/sim/tests/scripted/recovery.rs`, and
`keys_within_a_lost_site_are_collected_beyond_its_recovery_node_after_it_is_retired` in `crates/keybraid/tests/processes/moves/evacuation.rs`.
