# P22: a moved bulk slave's backlog took the link key of critical pairs

**Found by** a model testing the clients, with no fault.

**Cause.** A key that a slave asked for at its new home went at any price, like one that is down to its last copy.

**Fix.** Each holder sends 2 kB of such keys that way, and then 33 bytes a second. The rest go in their own class. Critical keys are not held back.

**Cost.** In a shortage, a large backlog reaches a new home only at that trickle.

**Test.** `a_moved_bulk_slaves_backlog_does_not_starve_a_critical_pair` in `crates/lab/sim/tests/scripted/delivery/visits.rs`.
