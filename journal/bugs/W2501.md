# W2501: after one old or lost disk, a retry gets a second key although the recorder has its token

**Found by** a model testing the core.

**Promise broken.** RTY1, RTY3, RTY8, DSK2. **New in 0.5.0:** both scripts hold on 0.4.0.

**Takes** one bad machine, and no `take-over`. Six masters call with tokens, 20 to 30 ms from the recorder.

| Steps | Retries with other keys | Control |
|---|---|---|
| A site has a standby, and an application with a recovery node. Kill the standby. Later, empty the active disk. Start both. | 1 to 5, in 5 of 6 tries | No recovery node: 0 in 6 |
| A lone machine returns on a copy that was made as it asked for a view. | 5, in 3 of 3 | Copied 0.5 s later: 0 in 3 |

Each token was answered. Its retry gets another ID, and Bob collects both.

**Cause.** `Recordings::page` (`machine/replication/recorder/recordings.rs`) returns only facts that were sent at or after the leading disk's position. But a token is now stored a round trip after its deed was sent, and `Ledger::store_tokens` (`stock/ledger/ties.rs`) does not tell that again. A disk that stopped in between is past the deed, and lacks the token.

**Fix.** Each commit stores, beside its position, the position from which a successor is to fetch deeds (`Disk::recall_from`). That is the disk's own, or the one at which its oldest withheld token was tied. A token that is told again to a new recorder keeps its first position, since `Recording::set` keeps an unchanged value's.
The same position decides which former recorders are asked. An heir, or a site that goes on without its silent recorder beside a standby, still goes by the disk's own position: no token was answered there before both disks had it, and a takeover must not wait for a former recorder.

The field comes last in the record, so release 0.5.0 ignores it and no format rises. It is not in `Place`, which is inside a message that cannot grow. A disk that 0.5.0 wrote does not have it, and fetches all of its last term's deeds.

**Cost.** About 15 bytes in each commit of a site with a standby. A restart fetches the deeds of one more round trip, and the first after an upgrade those of a whole term. A disk that stopped while its recorder was being replaced now waits for the former one too.

**Tests.** `crates/lab/sim/tests/scripted/mid_call/old_disks.rs` restores a disk from each of eight commits in a row, for a sole machine and for a standby, and fails with `Bug::RecallPastTokens`. The order's model (`tests/models/order.rs`) now fetches by position as the code does, and finds that bug too. It also held once for a guarded site with a standby, two tokens, three calls, two views and one bad disk, which takes minutes and is not in the suite.

**Why it was missed.** The model's successors fetched every deed, and the search's copies rarely fall in the one round trip.
