# A45: a node that was down serves a revoked application while a later edition is arriving

**Closed.** By [a head for each edition](../decisions/heads-and-pieces.md), on which a starting node waits with no limit. Tests: `crates/keybraid/tests/processes/daemon/catch_up.rs`, and the search in `crates/site/config/src/spread/search.rs`, which finds the minute when it is planted. What follows is how it stood in 0.2.0.

**Found by** a model testing revocation under faults.

**How it showed.** The network obeyed a CRL of 50,000 entries. A node that had missed `revoke` started at 20 Mbit/s, and gave the revoked application keys for 6 to 10 s.

**Cause.** The start waited 1 s for the whole exchange, and then served although contacts were in the middle of sending. Each edition carries every CRL entry.
The check before a final 400 or 401 had the same mistake: it forgot that a contact was ahead once that contact was silent for 50 ms.

**Fix.** An offer now begins with its editions' IDs. A machine that has just started refuses applications with `catching_up`, and is not ready, while an ID from its first comparison
with any machine is unknown to it, or that edition's files are missing. That ends when they come from anywhere, when that machine has sent all that it has, or a minute after the start.
The operator is served meanwhile, so `sync` can bring the edition. A contact that was ahead likewise holds back final answers for a minute after it falls silent.

**Not changed.** A machine that has been running, as through a partition, serves until it has verified the edition. Refusing on an unsigned ID there would interrupt service
in ordinary changes, and let any one node stop its neighbours at will.

**A slow edition.** One that needed more than a minute to cross the network never arrived by itself, since an exchange ended then and the next began again.
The minute is now for each 64 KiB (`peers/json.rs`). An exchange can so outlast its peer's certificate, which is checked again before anything is given.

**What stays open.** A start serves again after its minute, although the edition is still arriving: with a CRL of 50,000 entries, at 1.5 Mbit/s with two contacts and 3 Mbit/s with four, since [each sends a copy](A51.md).
Until its last byte an edition's signature proves nothing, so the node sees the same from an honest contact on a slow line as from a liar that sends noise as slowly.
Any rule that always waits for the first lets the second stop the node for as long, which at the limits above is 17 hours. Signing an edition's new revocations apart from its CRL entries
would shrink the case, but not end it, since the news may be the CRL itself. That changes the signed format, and was not built.

**Cost.** A contact that names an edition and then dies or lies can keep a starting machine from serving for a minute. The exchange is now `keybraid-catch-up/2`, so it does not work with a node of an earlier release.

**Tests.** `a_starting_node_serves_nobody_while_a_later_edition_is_arriving` in `crates/keybraid/tests/processes/daemon/service.rs`, `an_edition_that_takes_over_a_minute_arrives` there, whose last check is expected to fail,
`no_peer_can_stop_a_running_node_by_naming_an_edition_nor_take_one_once_it_is_revoked`, and those in `crates/site/node/src/shown.rs` and `crates/site/node/src/engine/editions.rs`.
