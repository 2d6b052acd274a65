# P530: a gateway refuses calls once syncs take over 20 ms

**Known issue.** Once syncs take over about 20 ms, a rekey across a gateway is late, and from 30 ms `enc_keys` is often refused as `peer_unreachable`, with key to spare. A retry gets the keys. Give both networks' machines quick disks.

**Found by** a model in the last check of release 0.3.0.

**How it shows.** With syncs of 60 ms, which a node [allows](../../docs/storage.md#crashes), every first call with an `Idempotency-Key` is refused after 180 ms. A call with none can take the keys that an earlier one left.

**Cause.** `enc_keys` waits for five commits in a row, and `dec_keys` for two. It was seven and two, which allowed only 10 ms. [Each that is left](../decisions/gateway-commits.md) guards a promise.
The test's syncs of 60 ms make those five 300 ms. To be served in time, two would have to go, and each joining lets a key leave before its ID or its entry is stored. So no further change was tried.

**Test.** `bugs/cases/p530_gateway_on_slow_disks.py`.
