# P2820: when a backlog is revoked or expires at once, all other pairs at its site stop for seconds

**Known issue.** No fix has landed.

**Found by** a model testing backlogs.

**Promise:** SVC1, B7, on the stated line of 10 Mbit/s.

**Takes:** plain use (`revoke`), or one orderly restart, which gives a backlog one age.

**Steps.** One master at a lone site has 99,840 waiting keys, within the default quotas. Revoke it, or restart the site and let them expire.

**Expected:** other pairs are served. **Got:** every pair, critical ones and those within the site too, is refused, mostly as `overloaded`.

| Longest gap | Rig's lines | Kernel shaping |
|---|---|---|
| `revoke` | 2.1 s | 2.0 s |
| Expiry | 8.4 s | 3.2 s; 1.8 s without tokens |
| Expiry of 300,000, with a recovery node | | 17 s |

It showed in 10 of 10 runs. Small backlogs, or unlimited lines, gave 0.2 s at most.

**Cause** (read, not traced). `Ledger::sweep` (`core/src/stock/ledger/expiry.rs`) is paced for CPU alone: 256 keys each 2 ms. Each ending sends the recorder a changed or deleted deed, and the peer `Finished`. `Session::poll` (`recorder/session.rs`) sends all changes at once and in order, so every reply's confirmation waits behind megabytes. With a recovery node, `advance_withdrawals` also repeats every unconfirmed `Withdraw` each second.

**Fix.** Take a sweep's next step only once the recorder and peer have confirmed the last. Send each `Withdraw` once a session.

**Test.** `bugs/cases/p2820_backlog_ends_faster_than_its_line.py`.
