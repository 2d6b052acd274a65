# W2501: after one old or lost disk, a retry gets a second key although the recorder has its token

**Known issue.** No fix has landed.

**Found by** a model testing the core.

**Promise broken.** RTY1, RTY3, RTY8, DSK2. **New in 0.5.0:** both scripts hold on 0.4.0.

**Takes** one bad machine, and no `take-over`. Six masters call with tokens, 20 to 30 ms from the recorder.

| Steps | Retries with other keys | Control |
|---|---|---|
| A site has a standby, and an application with a recovery node. Kill the standby. Later, empty the active disk. Start both. | 1 to 5, in 5 of 6 tries | No recovery node: 0 in 6 |
| A lone machine returns on a copy that was made as it asked for a view. | 5, in 3 of 3 | Copied 0.5 s later: 0 in 3 |

Each token was answered. Its retry gets another ID, and Bob collects both.

**Cause,** by reading. `Recordings::page` (`machine/replication/recorder/recordings.rs`) returns only facts that were sent at or after the leading disk's position. But a token is now stored a round trip after its deed was sent, and `Ledger::store_tokens` (`stock/ledger/ties.rs`) does not tell that again. A disk that stopped in between is past the deed, and lacks the token.

**Fix.** While a token is withheld, keep in `Place` the position at which its deed left, and recall from there. Retelling would not do: `Recording::set` keeps an unchanged value's position.

**Elsewhere,** not run: `disk <= until` for former recorders in `recall.rs`, and wraps at guarded sites.

**Test.** `bugs/cases/w2501_recall_skips_a_withheld_token.py`.
