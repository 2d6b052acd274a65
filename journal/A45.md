# A45: a node that was down serves a revoked application while a later edition is arriving

**Found by** a model testing revocation under faults.

**How it showed.** The network obeyed a CRL of 50,000 entries. A node that had missed `revoke` started at 20 Mbit/s, and gave the revoked application keys for 6 to 10 s.

**Cause.** The start waited 1 s for the whole exchange, and then served although contacts were in the middle of sending. Each edition carries every CRL entry.
The check before a final 400 or 401 had the same mistake: it forgot that a contact was ahead once that contact was silent for 50 ms.

**Fix.** An offer now begins with its editions' IDs. A machine that has just started refuses applications with `catching_up`, and is not ready, while an ID from its first comparison
with any machine is unknown to it, or that edition's files are missing. That ends when they come from anywhere, when that machine has sent all that it has, or a minute after the start.
The operator is served meanwhile, so `sync` can bring the edition. A contact that was ahead likewise holds back final answers for a minute after it falls silent.

**Not changed.** A machine that has been running, as through a partition, serves until it has verified the edition. Refusing on an unsigned ID there would interrupt service
in ordinary changes, and let any one node stop its neighbours at will. An edition that needs more than a minute to cross the network still does not arrive by itself.

**Cost.** A contact that names an edition and then dies or lies can keep a starting machine from serving for a minute. The exchange is now `keybraid-catch-up/2`, so it does not work with a node of an earlier release.

**Tests.** `a_starting_node_serves_nobody_while_a_later_edition_is_arriving` in `crates/keybraid/tests/processes/daemon/service.rs`, and those in `crates/site/node/src/shown.rs` and `crates/site/node/src/engine/editions.rs`.
