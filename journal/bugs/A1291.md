# A1291: a gateway is retired before it knows that it owes voids

**Found by** a model testing the fix of [A1242](A1242.md).

**Promise broken.** Until the peer has acknowledged the voids, [`retire-node` refuses the gateway](../../docs/gateways.md#after-a-revocation).

**Trigger.** Alice gets a key for Zoe. The peer's gateway is down, and one `apply` drops `east` and with it Zoe. Or that gateway is paused, and `retire-node east` follows `revoke zoe` at once. Either exits with 0, and the operator stops `east`. The peer comes back, and Zoe collects the key.

**Cause.** The check of a departure read `peers_owing`, with `apply` before the revocation was in force. And the gateway filled that only after its first try had ended, which against a silent peer takes a timeout for each URL.

**Fix.** A machine reads `peers_owing` from its book when an operator asks: any stored void, and any key of a revoked pair (`crates/site/gateway/src/revocations.rs`). A book that cannot be read says so. A gateway is retired only once it, and each machine where its applications' partners have lived, has heard of every revocation of its names and is owed nothing (`crates/operator/cluster/src/departures/voids.rs`). Those machines are asked even if the gateway is stopped.

**Cost.** Two commands: `revoke`, and then the retirement, which waits up to 5 s for the peer. While one of those machines is down, it needs `--force`.

**Test.** `bugs/cases/a1291_gateway_retired_just_after_a_revocation.py`.
