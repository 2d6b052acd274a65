# S2568: rounds that the slave cannot finish fill the pair's quota, and stop a proxy or tunnel long after the repair

**Found by** a model testing the clients and the proxy.

**Promises.** SVC33 (service returns within 30 s of the last fault), PXY4, TUN16.

**Takes.** One fault: the called end cannot collect, here for a wrong `url`. Also a low `quota_keys`, or many callers.

**Steps.** With `quota_keys = 6`, give the called proxy a node that does not serve it. After 20 s, mend that.

- Expected: traffic within seconds.
- Got: no key: "too many of this application's keys are waiting to be collected". It lasts until the first wasted key expires: 72 s with a lifetime of 70. The default is an hour.

With all defaults, 64 callers under one identity filled the quota in 13 minutes. None had a key 140 s after the repair, even with two proxies restarted. A WireGuard tunnel, with a quota of 4, also stayed down.

**How often.** 5 of 5. The control, with one caller and the default quota, holds.

**Cause.** Traced by the logs. `Master` in `crates/exchange/src/protocol/master.rs` takes a new key for each round, and forgets one that the slave refused. The quota counts from the last key collected. Once it is full, the slave is offered nothing that could clear it.

**Fix.** A pair that has been refused for 10 s gets one batch, and its collection empties the quota: see the [overdraft](../decisions/quota-overdraft.md). That serves every master, and not only our own programs.

**Cost.** A pair whose slave never collects takes one more batch every 10 s, within the overdraft's limits.

**Test.** `a_full_quota_lets_a_batch_through_every_ten_seconds_and_its_collection_ends_the_refusals` and `slaves_that_never_collect_cost_a_bounded_number_of_keys`, in `crates/lab/sim/tests/scripted/delivery/quota.rs`. The fault search no longer excuses a full quota.
