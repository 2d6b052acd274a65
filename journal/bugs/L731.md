# L731: a gateway's crossings are on one disk, although its node is covered

The same bug as [L666](L666.md), whose page says where it stands.

**Found by** a model testing storage.

**What happens.** Five keys cross a gateway whose node has a standby, and is shown as covered. One machine loses its disk, comes back, and is covered again. All five `exported` entries have gone, so nothing says to which peer those keys went.
By reading, the same holds for `voided` and `imported`. The last is the only entry that has a peer's key ID at all.

**Trigger.** One lost disk. Within the fault budget.

**Promises broken.** `docs/standbys.md`: covered means "able to lose either machine, with its audit trail" (DSK28). `docs/storage.md`: "A key's entry is durable before its reply leaves, on both disks if there is a standby" (TRL1), and
"A returning machine copies the entries about keys that it lacks" (TRL8). Its table lists these three as recorded for "a key at a gateway".

**Cause.** They are stored as events, straight to the local store (`crates/site/node/src/key_service/stand_in.rs:147-180`). Only `Entry::Key` goes to the standby with a commit, and only that is refilled (`store/src/audit/reader.rs`, `keys` and `merge`).

**The same elsewhere.** Operators' orders, `refused` and changes of a machine's settings also have one copy. See W720 for how such a loss then goes unreported, and W732 for queries.

**Fix to try.** Make crossings entries about keys, which go through the node's commit. That also mends the first part of W732.

**Runs.** 2 of 2. The control, with a kill alone, held.
