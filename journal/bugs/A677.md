# A677: a peer whose certificate has expired is served for as long as it keeps its connection

**Closed.** A peer's certificate is checked for expiry at each call, in both directions, and its connections close within a second.

**Found by** a model testing gateways.

**How it showed.** The peer connects, and its certificate expires. Seventy seconds later it sends a key on that connection. The key is `relayed`, and our slave collects it. By the code there is no limit, short of a reload of the node's files. A new connection is refused.

**Trigger.** Plain use: a kept connection. Idle ones stay open.

**Promise.** docs/threat-model.md:62: one who holds "a revoked or expired certificate... is refused, also with its signature altered, and its open connections close".

**Cause,** at `39c58c8e`. The peer's server (crates/site/gateway/src/peer.rs:70) has neither the `judge_by` nor the watcher of due callers that the API's has (crates/site/node/src/api/mod.rs). Its connections are looked at only in `renew` (peer.rs:82-90).

**The same mistake elsewhere.** Read, not run: we send keys to a peer for up to 60 s after its certificate has expired (lines.rs:17). `certificate-expiring` does not cover the peer's certificate, its `ca`, or the `cert` in `gateway.toml`. Failed handshakes on that port are not recorded in the trail, since it has no `on_refusal`.

**Not covered.** `certificate-expiring` still does not warn of the certificates in `gateway.toml`, and failed handshakes at a peer's port are not in the trail.

**Tests.** `bugs/cases/a677_expired_peer_is_served.py`.
