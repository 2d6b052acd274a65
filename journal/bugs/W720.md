# W720: an old or empty disk goes unnoticed by `audit` if its machine has a partner

**Found by** a model testing storage.

**What happens.** One machine of a site with a standby comes back on a restored disk. The entries that only it had, such as `refused`, operators' orders, `role`, `started` and changes of its settings, are gone.
`audit query` names no gap, and `audit verify --dir` calls the trail `Unbroken` and exits with 0. No `rolled-back` alarm is raised.
With an empty disk, `verify` also says `Unbroken` and exits with 0, and the query has only the note that every query has. At a node with no standby, both give exit 1.

**Trigger.** One old or empty disk, while the partner serves. That is within the fault budget.

**Promises broken.** `docs/storage.md`: "`created`, `restarted`, `rolled-back`: A new disk, a crash, or an old disk. Queries report these as gaps" (TRL6), and `verify` exits with 1 for "a trail that is ... rolled back or restarted on a new disk" (TRL11).

**Cause.** The `rolled-back` entry is written only when the node's alarm is raised (`crates/site/node/src/engine/mod.rs:381-382`), and only a run that begins to lead has its disk judged (`core/src/node/standing.rs:62-68`).
A machine that returns as the standby just takes a copy (`core/src/machine/following.rs:137`), and refills only the entries about keys. `Verifier` makes nothing of `Created` (`store/src/audit/verify.rs:148`), and finds `NewTrail` only if it is given an earlier export too.

**The same elsewhere.** No `rolled-back` alarm shows for that machine, so nothing tells the operator at all. (By reading: a lone machine that is restored by under 4 s is the documented case.)

**Runs.** `restored` and `emptied` each showed in 2 of 2, and once more by hand at the standby. Both controls held.

**Fix.** Every 2 s each machine asks for its partner's durable tip, and sends the last one that it had. A trail that lacks that tip records `rolled-back` before it answers. A tip names its storage key, so a replacement starts clean ([W1492](W1492.md)).

**Test.** `a_trail_that_has_lost_its_tip_says_so_once_unless_its_machine_was_replaced`, and the script.

**Alarms.** An old disk raises `trail-gap`, which the script checks. An empty one raises none, and shows as `keybraid_new_disk`, as after a replacement. That breaks no promise: the manual gives that alarm for an old copy only, and `verify` exits with 1 for both.

**Cost.** A message between partners every 2 s, which was not timed. Entries that the partner has not yet noted could go unseen, which was [W1263](W1263.md).
