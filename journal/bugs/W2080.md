# W2080: a key that waits across its master's move and a restart can be marked as single-path although it took two

**Limit of the design.** A key that waits across both its master's move and a restart or takeover of its destination is marked as single-path, whether or not a retry has fetched it over one path. So is the retry of a master who has been away and is back, and a key that waits across both its slave's move and the setting of `refuse_single_path`.

**Found by** a model that reviewed the fix of [K1002](K1002.md).

**Why no design is exact.** Take two runs in which the master moves to a spur, and that node and the destination then lose their disks. In one her retry has fetched the key over one path, while the source was down. In the other she never retried. Every disk that is left is the same in both, so the slave gets the same answer.

| Answer | Breaks |
|---|---|
| No mark | Key is never silently weaker |
| The retry waits for two paths, or for the source to store the mark | A lost site's applications rekey within 10 s. [Built](../decisions/late-marks.md), it failed 20 of 200 seeds. |
| No key | Both ends get the key |
| **A mark** | Nothing: it says that a key "may have" taken one path |

A destination that has kept its disk cannot tell that from a disk that has gone back by a moment, so it marks too.

**Cost.** A pair that has refused one path since its key was issued is exempt, even before the destination has been told so ([W2144](W2144.md)).

**Test.** `a_key_that_took_two_paths_has_no_mark_once_every_witness_of_that_is_lost`, in `crates/lab/sim/tests/scripted/moves/tokens.rs`.
