# K3094: while a backlog is being erased, another pair's keys are served half a minute past their lifetime

**Found by** a model testing the fixes of backlogs and quotas. It came with the fix of [P2820](P2820.md), and was in no release.

**Promise.** KEY18: an unread key waits for `key_lifetime_s`. No node restarts, moves or is silent here.

**Steps.** At west, one master has 99,840 keys waiting for slaves at the same site, within the default quotas. West's lines carry 10 Mbit/s. Alice takes 128 keys for Bob, with a lifetime of 30 s. Revoke the other master 3 s before that ends. Bob collects one key each second.

**Got.** He was served for 33 s past it, and 31 s in a second run. With the slaves at another site it was 4 s. The control, with a small backlog, gave 0.1 s.

**Cause.** Only the sweep ended an expired key, and no call checked its age. The sweep had come to be paced by the line, and went through a stock's keys in the order of their IDs.

**Fix** (`stock/ledger/due.rs`).

- A node gives no key that it knows to be past its lifetime to a slave, a retry or a slave's new home. The call waits, and the key goes first in the sweep. A plain 400 at once would be wrong, since the key's source, or this machine's successor, may have promised it longer.
- Between sites only the source knows a key's age, so it must end the key in time. Finding the keys that are due no longer waits for the line. Each master's then take turns, and a stock's revoked keys have one turn between them.

A key that its master's next home may just have given to a retry is served until it has been withdrawn there, as [L623](L623.md) needs.

No revoked key was served late: each claim is checked against the revocations in force, whatever the sweep has reached.

**Cost.** The keys that are due are listed in memory, at about 70 bytes each by their types. A call that names a key just past its lifetime waits for that to end, where it used to be served for up to a second.

A master's own backlog between sites needed a new message: [K3220](K3220.md).

**Tests.** `no_key_outlives_its_lifetime_behind_a_revoked_backlog` and the next, in `crates/lab/sim/tests/scripted/backlogs/bystanders.rs`.
