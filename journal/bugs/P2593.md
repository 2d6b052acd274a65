# P2593: revoking one application stops all other pairs across its gateway for seconds, and again every 9 s while voids are owed

**Found by** a model testing gateways and devices.

**Promise.** B7 and GW1, for pairs that the revocation does not touch.

**Takes** plain use.

**Steps.** Alice has 100 foreign partners with 2,048 exported keys each (34 minutes at one a second). A bystander pair rekeys ten times a second each way. The mock peer acknowledges at once. Revoke Alice.

**Expected.** The bystander misses nothing.

**Got.** It got `peer_unreachable` for most of the first 5 s, and the peer's keys for it got 503. Then came a stall of about a second at 12, 21, 30, 40, 49, 58 and 68 s, when I stopped looking. These voids take seven minutes. With two hours of keys (717,000), the first void left after about 16 s.

**How often.** 5 of 5, on two cores. The control, which revokes an application with no keys, missed nothing.

**Cause (read; the period fits).** `do_chores` (`crates/site/gateway/src/chores.rs`) starts `evict` for every pair at once. Each queues jobs of 1,024 rows, and the book's one thread puts up to 257 jobs in a commit, with live calls behind them. The master's node then repeats `Task::Evict` with 1,024 IDs for every pair each 8 s (`evict`, `revocations.rs`), and `evict_abroad` reads all those rows again.

**Fix.** A machine drops one page of at most 128 rows at a time, for at most half of its time, and pairs take turns: see [shares](../decisions/gateway-shares.md). The master's node asks the gateway about one such page at a time. A peer's stored voids are retried under a share too.

**Cost.** A revoked name's rows leave the books more slowly. The voids are no slower, since 500 a second was the limit before.

**Test.** `a_revocation_drops_one_page_of_rows_at_a_time`, in `crates/site/gateway/src/search/bystanders.rs`.
