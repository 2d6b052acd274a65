# T4: excuses were widened after failing runs

**Found by** a model reading the history of the checks. It is fixed in part.

**Cause.** When a run failed, the judge or the manual was changed to allow it. One such excuse hid a lost key ([L4](L4.md)).

| Excuse | Now |
|---|---|
| An unread key may be crowded out | No key goes that way ([L4](L4.md)) |
| The audit allows closed connections and 401s in a move | Both are violations |
| Recovery counts from the last restored key (`1e05df4`) | Every seed must recover within 30 s of its last fault |
| Each bottleneck brings its own tenth, so an overload may shed down to 84% of the fair total, from 89% (`e8b584b`) | Traffic that is in two shortages at once has its tenth only once, so the limit is 90% |
| A second copy counts as a lost disk | Fixed ([T1](T1.md)) |
| A copy of a disk may have been behind (`9e2e0e1`) | Kept. Such a copy really lacks those writes, so no node could have them. |
| A new home's restart may strand a collected key (`1c9c188`) | Gone, now that word of it is stored and repeated ([W36](W36.md)) |
| The load generator dials less when a site is busy (`4a1f06e`) | Open. It applies only where files allow one connection for each application. |

**Cost.** More of the router's own losses in a wide overload count as misses ([P9](P9.md)).

**Test.** `an_overload_of_two_bottlenecks_may_not_shed_more_than_a_tenth_of_the_fair_total` in `crates/lab/check/tests/shortage.rs`.
