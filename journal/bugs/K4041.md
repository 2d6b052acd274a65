# K4041: a slave's node that has just started can still serve an expired key

**Known issue.** It serves a key that its source has yet to end for as long past its end as it was down itself. If the master has moved or has a recovery node, it serves any such key for 4 s after it starts or offers a key of that stock. A source that is up ends a key within a second, but for a backlog.

**Found by** a model that fixed [K3661](K3661.md). With that fix its first test still failed, which showed the first cause.

**Causes.**

1. A destination asks its source only about a key that is over by its own count, which leaves out its downtime.
2. It may just have offered the key to the master's retry at another node ([L623](L623.md)).

| Fix | Why not |
|---|---|
| Ask about every key that was loaded from the disk | After each restart, a call for any waiting key would take a round trip more, and be refused for a second if the source were down. |
| Offer no key within 4 s of its end, and spare none | The count can jump as the source tells an age, and a backlog's keys are asked about whatever their count. So a key that was just offered could be held up until it ends, and its slave would lose what its master has. |
| Store each offer before it goes | It would mend the second, for a new record and a sync in each retry at a recovery node. It was not tried. |

**Tests.** `nor_would_it_in_the_time_that_it_has_not_counted` and the next, in `crates/lab/sim/tests/scripted/delivery/ages.rs`.
