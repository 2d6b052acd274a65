# T4: excuses were widened after failing runs

**Found by** a model reading the history of the checks.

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
| The load generator dials less when a site is busy (`4a1f06e`) | Taken back: each application dials for itself |
| No pair within one node need be served off the ring, if it needs two paths | It must be if the node has a standby. A lone node there has no two keepers that it has two paths to, so it must refuse ([L33](L33.md)). |
| Beside a second copy, any reply may be overtaken | Only by a reply from the other process |
| A key within one node may have no shares | It needs them at a lone node with a link. The search otherwise requires it on both machines, which catches [L73](L73.md). |
| A key within one node is gone once that node's disk is | One of its shares must have gone from a keeper's disk too |
| The planted `OneLineage` also let unnamed runs vouch | That is now `VouchForAnyHistory`. A script in `scripted/frozen.rs` fails without lineages alone. |

**Cost.** More of the router's own losses in a wide overload count as misses ([P9](P9.md)). A generator that is short of files makes more handshakes at a busy site.

**Test.** `an_overload_of_two_bottlenecks_may_not_shed_more_than_a_tenth_of_the_fair_total` in `crates/lab/check/tests/shortage.rs`.
