# S2568: rounds that the slave cannot finish fill the pair's quota, and stop a proxy or tunnel long after the repair

**Known issue.** No fix has landed.

**Found by** a model testing the clients and the proxy.

**Promises.** SVC33 (service returns within 30 s of the last fault), PXY4, TUN16.

**Takes.** One fault: the called end cannot collect, here for a wrong `url`. Also a low `quota_keys`, or many callers.

**Steps.** With `quota_keys = 6`, give the called proxy a node that does not serve it. After 20 s, mend that.

- Expected: traffic within seconds.
- Got: no key: "too many of this application's keys are waiting to be collected". It lasts until the first wasted key expires: 72 s with a lifetime of 70. The default is an hour.

With all defaults, 64 callers under one identity filled the quota in 13 minutes. None had a key 140 s after the repair, even with two proxies restarted. A WireGuard tunnel, with a quota of 4, also stayed down.

**How often.** 5 of 5. The control, with one caller and the default quota, holds.

**Cause.** Traced by the logs. `Master` in `crates/exchange/src/protocol/master.rs` takes a new key for each round, and forgets one that the slave refused. The quota counts from the last key collected. Once it is full, the slave is offered nothing that could clear it.

**Fix.** Keep one uncollected key across failed rounds, and offer it again. Or, on `quota`, have the slave collect and discard the last ID.

**Test.** `bugs/cases/s2568_failed_rounds_fill_the_quota.py`.
