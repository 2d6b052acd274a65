# S3093: while a peer is silent, a master that sends tokens has no bound on its keys, which grow for a whole lifetime

**Found by** a model testing the fixes of backlogs and quotas.

**Promise.** SVC20 as changed: a master holds twenty quotas at most (`journal/decisions/quota-overdraft.md`). That page rejects "one batch every 10 s, with no limit", since memory then grows with the pairs. S2594's fix has just that rule.

**Steps.** `quota_keys = 1024`. Alice has 40 or 80 foreign partners. The peer stops answering. Each pair asks for 128 keys two or four times a second, with a new token each time.

**Expected.** About 20 quotas at most.

**Got.**

| Pairs | This build | 0.5.0 |
|---|---|---|
| 40 | 96,640 keys after 60 s, gaining 358 a second | 14,720, level |
| 80 | 274,176 after 140 s, gaining 850 a second, and 231 MB | 21,760, level, and 146 MB |

By arithmetic, 80 pairs reach 3 million keys in the default lifetime. With the default quota, about 85 would reach the 5,242,880 that stop all pairs of their class between the two nodes. Neither was run. Each key also spends link key, for as long as the outage lasts.

**How often.** 2 of 2. New since 0.5.0. The control, with no tokens, holds at most 1,408.

**Cause** (read; the rate fits). `on_exported` makes such keys unseen, so they leave `Master::keys`. `Pairs::is_paused` (`stock/ledger/pairs.rs`) looks only at one pair: two quotas each, and then 128 keys every 10 s.

**Fix.** Once a master has ten quotas of unseen keys, its pairs whose last call left keys unseen share one call every 10 s. A call that leaves none ends the wait for all of them. A pair with two batches of such keys or fewer is never held up.

**Cost.** While one peer stays down, a pair of another that has come back must win one of those calls.

**Test.** `bugs/cases/s3093_unseen_keys_have_no_bound.py`.
