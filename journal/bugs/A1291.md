# A1291: a gateway is retired before it knows that it owes voids

**Known issue.** A gateway can be retired with voids unsent, by the `apply` that revokes its foreign applications, or by `retire-node` just after `revoke` while the peer is silent. If it is then stopped, the keys stay alive abroad. `status` warns.

**Found by** a model testing the fix of [A1242](A1242.md).

**Promise broken.** Until the peer has acknowledged the voids, [`retire-node` refuses the gateway](../../docs/gateways.md#after-a-revocation).

**Trigger.** Alice gets a key for Zoe. The peer's gateway is down, and one `apply` drops `east` and with it Zoe. Or that gateway is paused, and `retire-node east` follows `revoke zoe` at once. Either exits with 0, and the operator stops `east`. The peer comes back, and Zoe collects the key.

**Cause.** `check_no_void_is_owed` (`crates/operator/cluster/src/departures/custody.rs`) reads `peers_owing`. With `apply`, it does so before the revocation is in force. And `perform` (`crates/site/gateway/src/chores.rs`) fills `owing` only after the first try has ended, which against a silent peer takes a timeout for each URL.

**Fix to try.** Derive `peers_owing` from the book: any stored void, or any key of a revoked pair. Refuse a change that both retires a running gateway and revokes a name whose keys it has, or make it two changes.

**Test.** `bugs/cases/a1291_gateway_retired_just_after_a_revocation.py`.
