# P913: one revoked pair spoils a peer's whole acknowledgement

**Closed.** Each acknowledgement whose pair is the peer's is applied. The call still gets 401 for the rest.

**Found by** a model testing the clients and connectors.

**Promise.** If the peer says `relayed` within 2 s, [the retry or the next call gets that key](../../docs/gateways.md#what-applications-see).

**How it showed.** Carol was revoked with a key in flight. The peer acknowledged her key and Alice's in one call, as the standard's array allows, and got 401.
Alice was refused for all of 5 s, since this peer repeats what has not been taken. One that drops it would cost her about a second.
That was so in 4 of 4 runs, and without the revocation it held in 2 of 2.

**Cause,** at `39c58c8e`. `on_acks` (`crates/site/gateway/src/serve.rs`) collects every container's route before it applies any.

**The same mistake elsewhere.** Read, not run: `restrict`, or a pair that comes to demand shielding, does the same.

**Tests.** `bugs/cases/p913_one_revoked_pair_spoils_an_acknowledgement.py`.
