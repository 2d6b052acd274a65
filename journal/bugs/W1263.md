# W1263: an old disk goes unnoticed if its partner never saw the entries that it lacks

**Found by** the model that fixed [W720](W720.md), by reading.

**What happened.** A restored disk could lose events with no gap in the trail, and `audit verify` exited with 0. That took a copy from after the partner last noted the trail's end, or at a lone machine from after its last witnessed commit.

**Promise broken.** `verify` exits with 1 for a trail that is rolled back (`docs/storage.md#verify`).

**Cause.** Only the partner noted where a machine's trail ends. The witnesses knew of the node's commits, and an event is in none.

**Fix.** The witnesses keep the trail's end too (`crates/site/node/src/tips.rs`), and `verify` fails a trail that they have not checked since its machine started. See [the decision](../decisions/witnessing-the-trail.md), which also says what no machine can know.

Events shared a note every 2 s, so a copy from after the last note could still take back an event that an auditor had read. A page of the trail now leaves only once the witnesses have noted its events. An event that nobody has read or waited for is one that a crash may lose too, and the trail records `restarted`.

**Tests.** `an_event_that_was_read_is_not_lost_unseen`, `an_order_that_was_answered_is_not_lost_unseen` and `a_trail_passes_only_once_its_witnesses_have_checked_it` in `crates/keybraid/tests/processes/trail_ends.rs`, and `bugs/cases/w1263_old_disk_that_no_partner_saw.py`.
