# P913: one revoked pair spoils a peer's whole acknowledgement

**Known issue.** A peer's acknowledgement that names a revoked pair is refused whole, so the other pairs in it get no key.

**Found by** a model testing the clients and connectors.

**Promise.** If the peer says `relayed` within 2 s, [the retry or the next call gets that key](../../docs/gateways.md#what-applications-see).

**How it showed.** Carol was revoked with a key in flight. The peer acknowledged her key and Alice's in one call, as the standard's array allows, and got 401.
Alice was refused for all of 5 s, since this peer repeats what has not been taken. One that drops it would cost her about a second.
That was so in 4 of 4 runs, and without the revocation it held in 2 of 2.

**Cause.** `on_acks` (`crates/site/gateway/src/serve.rs`) collects every container's route before it applies any.

**The same mistake elsewhere.** Read, not run: `restrict`, or a pair that comes to demand shielding, does the same.

**Fix to try.** Apply each container whose pair is the peer's, and ignore the rest, as one about an unknown key is ignored.
