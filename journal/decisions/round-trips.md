# Fewer round trips

**Decision.** The standby's report of a commit also confirms its replies, a token's deed goes to the recorder through the standby, and a recorder is asked once for each call. A rekey with standbys makes four round trips, or five with tokens.

## The problem

On separate machines a rekey with standbys and tokens [made seven round trips in a row](../measurements/where-the-time-goes.md), and the machines were mostly idle.

**The least** is four trips and two syncs. Each of the two calls must reach its site and be on a second disk before its reply, and the second cannot begin until the first has ended. With 2.4 ms trips and 0.7 ms syncs that is 11.0 ms.

## Each change by itself

`simulate steady --round-trip-ms 2.4 --sync-ms 0.7 --head-start 14 --duration 6 --seed 7`, on warm pairs. The simulator is deterministic, so each ran once. Messages are between machines, for each rekey of the last 3 s. No rekey was missed.

| | Trips | Median, ms | p99, ms | Messages |
|---|---|---|---|---|
| Standbys, before | 6 | 15.8 | 21.6 | 10.6 |
| **One word from the standby** | **4** | **11.0** | 16.7 | 6.8 |
| Standbys and tokens, before | 7 | 18.7 | 24.4 | 14.1 |
| **One word from the standby** | 6 | 15.8 | 21.6 | 12.3 |
| **And deeds through the standby** | **5** | 13.6 | 19.4 | 10.5 |
| And the fix of [W3301](../bugs/W3301.md) | 5 | **13.6** | 19.5 | 11.5 |
| No standbys, before | 4 | 11.8 | 15.3 | 9.0 |
| **Ask a recorder once** | 4 | 11.6 | 15.2 | 6.4 |

Five trips and two syncs take 13.4 ms. First rekeys gain as much: with tokens their median goes from 24.0 to 19.1 ms.

On real processes, a new mesh of 12 nodes ran with standbys and tokens at 300 rekeys a second, for 8 s, with files in memory. The laboratory's proxy added 2 ms between any two machines, and its own timers' lateness. The builds ran in turn on 8 cores of a busy host. Every key was checked, and none missed.

| | Median, ms | p99, ms, which is of first rekeys | Nodes' cores |
|---|---|---|---|
| Before | 21.3; 21.0; 22.7 | 49; 51; 59 | 1.18; 1.12; 1.17 |
| One word, and a recorder asked once | 18.2; 18.0; 18.9 | 47; 48; 47 | 1.26; 1.20; 1.35 |
| And deeds through the standby | **14.4; 16.0; 16.2** | 43; 45; 48 | 1.03; 1.30; 1.35 |

No saving of CPU shows there, and five of the six later runs used more. That is not traced. The fixes of W3301 and [W3530](../bugs/W3530.md) were not timed on real processes.

## One word from the standby

A reply used to wait for its commit, and then for a confirmation. [`fence.rs`](../../crates/site/core/src/machine/roles/fence.rs) now lets keys leave on any word from the standby that confirms a message which left after their call came, and that has come in this very turn. Otherwise it asks again, and the next word of any kind will do. Denials always ask again.

[The attempt that was dropped](overlapping-commits.md#one-round-trip-to-the-standby-dropped) had neither condition. `tests/models/confirmations.rs` holds with both. Without the first, a reply that was kept for a next try has an older commit, and IDs fall. Without the second, a slow disk replies long after a takeover.

No rule keeps a machine from answering a call that overlaps its takeover ([W3300](../bugs/W3300.md)). A word that waited through a stall which the machine has noticed does not count, so a pause during the standby's sync still ends in a refusal.

## Ask a recorder once

Each further look at a waiting call asked the recorder again, since its wish was dated by the look. It is now dated by the call.

**That second question had hidden lost messages.** With a tenth of all messages lost, repeated and reordered, the mean rekey went from 12.4 to 18.4 ms, and a slave was refused twice in 28,800 calls. So a session that is new, or has needed a repeat in the last 2 s, asks again after four round trips and not after 20 ms. That gives 10.5 ms and no refusal, and a sound line sets no such timer.

## Five trips with tokens

No deed may reach the recorder before the standby has its commit, and a reply needs a fresh word from the standby. So a token took three trips in a row within its call: the receipt, the recorder's sync, and that word.

| Option | Trips in a rekey | Result |
|---|---|---|
| Ask the standby beside the recorder | 5 | Not built. Its word comes a sync before the recorder's, so it is not of this turn. |
| The same, timed to come just after | 5 or 6 | Not built. It must guess the recorder's time, with timers of 1 ms. |
| The standby passes the deed on, and the recorder answers the active machine | 4.5 | Not built. The last word is the recorder's, which no takeover seals, so a slow disk there would send keys long after one. |
| The standby passes it on, and reports once both have it | 5 | Not built. Other calls in that commit would wait for the recorder too. |
| **The standby passes it on, and passes the answer back** | 5 | Kept |

The active machine keeps its session with the recorder, and only [the route](../../crates/site/core/src/machine/replication/recorder/route.rs) changes. The standby forwards bytes, and the recorder is unchanged. A deed that has gone that way stays withheld from all others until the standby's receipt, and the recorder's silence counts only from then. Otherwise a paused standby would have a sound recorder replaced.

A guarded site gains nothing, since its token is stored in a second commit after the recorder's receipt. So it does not take the route. Nor does one whose recorder is over 10 ms away.

**The model.** In `tests/models/order.rs` a passed deed has the earliest position that it can be sent at, and may arrive after any takeover or restart. It holds with three views, three calls and two tokens (22 million states). With two views and one old or lost disk it found W3301, which has none of the new steps. With that fixed it holds in 134 million states. Those two runs are too long for the tests.

A planted break of the route itself was not found in the model within the time. A scripted test catches the one in the code, a direct repeat before the receipt.

**The fault search** ran 400 fresh seeds with the one word, 800 with the route and 640 with W3301's fix, and none failed. It missed W3530, which needs only the standby's line cut, a late report and then both disks lost.

## Nodes with no standby

A trace of `bench one-client-2-hops` shows the node's sync and its recorder's side by side, one of each for a call. So no serial wait is left but the trip to the recorder, which 0.4.0 hid behind its own sync. With [L1260](../bugs/L1260.md)'s sync that is the least, and the benchmark stays below 0.4.0's. Asking once left it as it was: 496 and 384 rekeys a second before, and 504 and 510 after.

Under load a call also queues behind other commits. Neither change for that was kept.

| No standbys | Simulated median, ms | Syncs for each rekey | Real median on one shared disk, ms |
|---|---|---|---|
| As it is | 11.60 | 3.8 | 4.59; 3.75; 3.93 |
| No gathering, up to four entries in flight | 11.47 | 3.8 | Not run alone |
| Commits overlap from 0.3 ms, not 2 ms | 11.14 | 4.2 | 5.97; 3.39; 4.33 |
| Both | 11.10 | 4.2 | 4.38; 3.38; 5.01 |

The real runs were the 12-node mesh at 1,200 rekeys a second. Overlap may yet pay where each machine has its own disk, which was not measured.

## Tried with standbys, and left out

| Change | Warm median and p99, ms | Why not |
|---|---|---|
| As it is, with tokens | 13.59, 19.41 | |
| Beats ask for an answer every 25 ms, so that a quiet site's `enc_keys` never first waits for one | 13.59, 19.38 | No gain on Tidewater. A site with a call less often than every 50 ms still pays that trip. |
| A recorder's write never waits to share its own node's sync | 13.59, 19.41 | No gain |
| No gathering for the recorder | 13.55, 19.34 | Too little |
| As it is, with 3.2 ms trips and no tokens, so that stocks are pledged | 17.4, 40.8 | The least is 14.2 |
| Ask the standby again as a pledged commit reaches the own disk | 17.0, 40.4 | 1.4 more messages for 0.4 ms |

[The patch](round-trips-tried.patch) has these and the two above, each behind a switch.

**A pledged stock's sync still ties with the standby's word.** It begins at the receipt, so it ends as the report comes, and the reply often asks again. That costs one trip between partners, which on a real site's switch is a fraction of a sync. With tokens the recorder's answer comes later anyway: 18.8 ms, where five trips and two syncs take 17.4.

## What still stands in the way

- The fifth trip is the recorder's, and only the patch below removes it.
- The slowest 1% of warm rekeys wait 5.8 ms longer than the median, with or without these changes. That is as long as a bind takes, but was not traced.
- A call that the standby passes on now costs a whole trip, where it cost nothing. Our clients leave such a machine ([P2433](../bugs/P2433.md)): 3 s after a hand-over, 0 of 808 calls still asked it, against 801 of 801 on 0.5.0. Others' clients do not.

## Not taken: no wait for the recorder

[This patch](no-wait-for-the-recorder.patch), against 0.5.0, sends a token's deed just before the reply and does not await the answer. With the standby's one word it gives four trips with tokens: a median of 11.0 ms and 10.4 messages. By itself it gives six, and 15.9 ms.

But if both of a site's disks are lost and the recorder crashes at the instant of the reply, a retry then gets new keys. That narrows the promise that tokens outlive both disks, so it is not taken.

Sending the deed beside the commit, before the standby has that, is unsafe. A replaced run's deed reaches a former recorder, a restart fetches it, and IDs fall.
