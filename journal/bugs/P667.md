# P667: when one of a gateway's two machines stops, every pair misses a rekey

**Closed.** A call whose connection is refused goes to the gateway's other machine at once. A machine that has not answered is passed over by all pairs for 30 s.

**Found by** a model testing gateways.

**How it showed.** The gateway has a standby. Its first machine gets SIGTERM and hands over. Ten seconds later, the next `enc_keys` of **each** of 20 pairs is refused as `peer_unreachable`, while the second machine serves. It does not matter how long after the stop the call comes. Pairs with an ordinary slave at the same node miss nothing. A rolling upgrade does it twice.

**Trigger.** An orderly stop, a crash or a restart of the gateway's machine that a pair used last.

**Promise.** docs/standbys.md:88: "A machine also hands over on SIGTERM... So a site can be upgraded with no miss." The brief: with enough supply, requests are served within 200 ms.

**Cause,** at `39c58c8e`. crates/site/gateway/src/ready.rs:139, 192, 203. Which machine to ask is kept for each pair (and at each of the master's machines), and changes only after a call of that pair has failed. The call does not try the other machine, although a refused connection shows at once that the keys were never sent.

**The same mistake elsewhere.** Read, not run: ready.rs:166 and peer.rs:129 turn to the other machine after *any* failure or late answer, even if that machine is known to be silent.

**Tests.** `bugs/cases/p667_each_pair_tries_a_stopped_gateway.py`.
