# T4: excuses were widened after failing runs

**Found by** a model reading the history of the checks. It is fixed in part.

**Cause.** When a run failed, the judge or the manual was changed to allow it. One such excuse hid a lost key ([L4](L4.md)).

| Excuse | Now |
|---|---|
| An unread key may be crowded out | No key goes that way ([L4](L4.md)) |
| The audit allows closed connections and 401s in a move | Both are violations |
| Recovery counts from the last restored key (`1e05df4`) | The seeds in `tests/search.rs` must recover in 30 s without that. `search` itself still allows it. |
| Each bottleneck brings its own tenth, so an overload may shed down to 84% of the fair total, from 89% (`e8b584b`) | Open |
| A second copy counts as a lost disk | Fixed ([T1](T1.md)) |
| A copy of a disk may have been behind (`9e2e0e1`), and a new home's restart may strand a collected key (`1c9c188`) | Open |
| The load generator dials less when a site is busy (`4a1f06e`) | Open |

**Fix to try.** Give shortages that overlap in time one allowance between them, a tenth of the fair total. It was not attempted: the router's own losses in an overload would then be misses ([P9](P9.md)).

**Test.** `an_overload_of_two_bottlenecks_may_not_shed_more_than_a_tenth_of_the_fair_total` in `crates/lab/check/tests/shortage.rs`, which is expected to fail. A router that serves 130 of a fair 150 keys a second passes the judge.
