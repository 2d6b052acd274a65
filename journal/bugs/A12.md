# A12: a peer or a revoked operator fills a node's memory

**Found by** a model testing access control, and one testing the core.

**How it showed.** A peer that sent 64 MiB lists on new connections grew a node by gigabytes. A revoked operator's 12 unfinished uploads held 721 MB. A machine that waited for the vote kept every refused `dec_keys` reply.

**Cause.** A stopped exchange could not stop its parse, and every message had the largest limit. A body's limit and a seat went by role and name, before revocation was checked. A refused call was still given to the node, which kept a reply and an audit entry for it.

**Fix.** Each kind of message has its own limit, and one is parsed at a time. A revoked caller has an application's limit, and seats of its own, which are the first to go. A body in chunks needs 32 kB beyond its size, where it took six times that size. A machine gives its node no call unless it is alone or has heard its follower lately. Dropping the held replies was not enough: the entries still grew by 80 MB in 300,000 calls.

**Test.** `a_peer_cannot_have_a_long_list_or_many_heads_parsed` in `crates/keybraid/tests/processes/daemon/catch_up.rs`, and `a_revoked_operator_has_neither_an_operators_bodies_nor_the_seats_of_its_name` in `crates/site/https/tests/server.rs`.
The core has `one_voice::a_machine_that_waits_for_the_vote_hands_no_key_to_a_call_that_it_refuses`.
