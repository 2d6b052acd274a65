# T1: the judge excused too much

**Found by** a model testing supply, which rewrote histories and saw them pass.

| It let pass | Now |
|---|---|
| A shortage in which every refusal took 199 ms | If most of a shortage's refusals take over 50 ms, those are misses |
| A refusal with any reason | Only `shortage` is shed. A history file records no reason, so `check` cannot see this. |
| Bulk refused while links held 22 times the demand | A tenth of the most that the scarce links have held is bulk's supply |

The router let bulk draw about 100 s whatever a link held, which the judge would now fail. It lets it draw a sixth of a large reserve.

It also took a second copy of a machine for a lost disk, and while one ran it took every key for gone from that node. Now the search watches the copy's disk too. A key is excused only if it was on no disk,
and one of the two disks was then thrown away while the key's other node had lost its own. No protocol could keep that key: both stored copies are destroyed.

**Cost.** A flood of bulk leaves higher classes that much less for a rush.

**Tests.** `a_second_copy_is_no_lost_disk` in `check/tests/answers.rs`. `bulk_may_draw_a_part_of_a_large_reserve` in `scenarios/classes.rs`. In `check/tests/shortage.rs`: `a_refusal_is_shed_only_as_a_shortage_and_if_most_come_at_once`, and `bulk_is_shed_when_the_inflow_falls_short_and_it_has_had_a_tenth_of_what_is_stored`, which replaces one that asserted the excuse.
