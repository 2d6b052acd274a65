# A47: a starting node serves a revoked application if its neighbours are starting too

**Found by** a model testing the fix of [A45](A45.md). It is another case of [A26](A26.md).

**How it shows.** An application is revoked while its node and both neighbours are down, and the three start together. In 11 of 26 starts it got keys for about a second. With a CRL of 50,000 entries at 20 Mbit/s, one run lasted 16 s.

**Cause.** A machine named only the editions that it held. One that was itself still catching up answered that it had nothing new, and passed the news on a second later. A dial that was refused just before a neighbour listened also ended the wait.

**Fix.** Both machines open a comparison by saying what they hold, what they await, and how much longer they give their own contacts (`shown.rs`).

- A start waits out its second unless every contact has answered, and waits as long as any contact that is starting too, for 2 s at most.
- An edition that a contact awaits is waited for like one that it holds.
- A machine that waits tells its contacts at once what it has fetched or been shown.

**No ring.** Word at second hand is passed on for 10 s, and only with what is left of that. [A49](A49.md) and [A50](A50.md) mended how long a machine acts on it. So only a machine to which the holder has shown the edition can renew it, and A45's minute bounds the whole.

**Also mended.** A second call to one machine ended the first, so a fetch and a retry could keep cutting short each other's large edition. They now take turns.
And a node whose standby awaits an edition no longer shows as covered (`a_standby_that_awaits_an_edition_is_no_cover`).

**What lost, on paper.** Waiting until each contact is sure makes a ring wait on itself. Calling a starting contact's own contacts costs a handshake between every two machines when all start.

**What stays.** News that reaches no machine of the district within those 2 s comes too late, as for a node whose neighbours are all silent.

**Cost.** A start takes 1 s longer while a contact is down or starting, and 2 s at most. A machine that names an edition and never sends it can hold up starting machines beyond its own contacts, each for a minute.

**Tests.** `a_starting_node_serves_nobody_while_a_later_edition_is_arriving_at_its_neighbour` and `a_starting_node_waits_for_a_contact_that_does_not_listen_yet` in `crates/keybraid/tests/processes/daemon/service.rs`, and the rings in `crates/site/node/src/shown.rs`.
