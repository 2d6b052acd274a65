# P26: one moved slave's dead backlog got another's live keys refused

**Found by** a model testing the clients. It is what was left of [P18](P18.md).

**Cause.** A search that found nothing held one of the node's 8,192 places for 2 s.

**Fix.** Each moved slave has that many of its own.

**Test.** `one_slaves_search_for_dead_keys_leaves_room_for_anothers` in `crates/lab/sim/tests/scripted/delivery/visits.rs`.
