# P530: a gateway refuses calls once syncs take over 10 ms

**Known issue.** Once syncs take over about 10 ms, `enc_keys` across a gateway is often refused as `peer_unreachable`, with key to spare. A retry gets the keys. Give both networks' machines quick disks.

**Found by** a model in the last check of release 0.3.0.

**How it shows.** With syncs of 60 ms, which a node [allows](../../docs/storage.md#crashes), every first call with an `Idempotency-Key` is refused after 180 ms. A call with none can take the keys that an earlier one left.

**Cause.** The reply waits for commits at four nodes, [one after another](../decisions/gateway.md#measured).

**Fix to try.** Run the gateways' two commits to the trail beside the next step, and write both books at once. That would allow slower disks, but not 60 ms: the master's key, the far pad and its row must each be durable before the next step, which alone takes 180 ms.

**Test.** `bugs/cases/p530_gateway_on_slow_disks.py`.
