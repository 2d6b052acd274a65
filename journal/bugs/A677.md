# A677: a peer whose certificate has expired is served for as long as it keeps its connection

**Known issue.** A peer whose certificate has expired is served for as long as it keeps its connection.

**Found by** a model testing gateways.

**What happens.** The peer connects, and its certificate expires. Seventy seconds later it sends a key on that connection. The key is `relayed`, and our slave collects it. By the code there is no limit, short of a reload of the node's files. A new connection is refused.

**Trigger.** Plain use: a kept connection. Idle ones stay open.

**Promise.** docs/threat-model.md:62: one who holds "a revoked or expired certificate... is refused, also with its signature altered, and its open connections close".

**Cause.** The peer's server (crates/site/gateway/src/peer.rs:70) has neither the `judge_by` nor the watcher of due callers that the API's has (crates/site/node/src/api/mod.rs). Its connections are looked at only in `renew` (peer.rs:82-90).

**The same mistake elsewhere.** Read, not run: we send keys to a peer for up to 60 s after its certificate has expired (lines.rs:17). `certificate-expiring` does not cover the peer's certificate, its `ca`, or the `cert` in `gateway.toml`. Failed handshakes on that port are not recorded in the trail, since it has no `on_refusal`.

**Fix to try.** Check the caller's dates in `serve_peer` for each request, and close the connection. Give the server the API's watcher.

**Runs.** `bugs/cases/a677_expired_peer_is_served.py`, on release programs of 39c58c8e. `on_a_kept_connection` showed it in 2 of 2, and its control held in 1 of 1.
