# P2820: when a backlog is revoked or expires at once, all other pairs at its site stop for seconds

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

**Fix.** A sweep is a [chore](../decisions/chores.md): its next step waits until the recorder and the peers have acknowledged the last. Each `Withdraw` goes once in a session. A revocation still holds at once, since every call checks it.

The same mistake was in three more places:

- Tokens are forgotten 3 s after their keys, a tick's worth at a time. The recorder now gets such deletions in parts.
- What was reported to a peer that was cut off all went at once as it returned. Past 64 kB the session now ends, and the next compares the ledgers.
- A slave that moved on from a backlog finished all of it in one call. All but 128 keys now end as a chore.

**Cost.** Erasing a backlog takes longer. In the simulator, on lines of 10 Mbit/s, 32,000 revoked keys leave the disks within 2.5 s, or 5 s at a round trip of 30 ms, or 12.5 s if they are within one site and so have wraps.

**Tests.** Those marked P2820 in `crates/lab/sim/tests/scripted/backlogs/bystanders.rs`. They replace the script.
