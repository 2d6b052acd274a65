# W1263: an old disk goes unnoticed if its partner never saw the entries that it lacks

**Known issue.** At a site with a standby, a restored disk can lose events with no gap in the trail, and `audit verify` exits with 0. That takes a copy from after the partner last noted the trail's end: in the last 4 s, or while the partner was off.

**Found by** the model that fixed [W720](W720.md), by reading.

**Promise broken.** `verify` exits with 1 for a trail that is rolled back (`docs/storage.md#verify`).

**Cause.** Only the partner notes where a machine's trail ends. The witnesses know of the node's commits, and an event is in none. Entries about keys are, so they are not at stake.

**Fix to try.** Have the witnesses note the trail's end too. That would leave only a machine that reaches nobody, which no other can tell from one that stayed off.

**Test.** `bugs/cases/w1263_old_disk_that_no_partner_saw.py` expects the failure.
