# Fewer round trips

**Decision.** The standby's report of a commit also confirms its replies, and a recorder is asked once for each call.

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
| No standbys, before | 4 | 11.8 | 15.3 | 9.0 |
| **Ask a recorder once** | 4 | 11.6 | 15.2 | 6.4 |

## One word from the standby

A reply used to wait for its commit, and then for a confirmation. [`fence.rs`](../../crates/site/core/src/machine/roles/fence.rs) now lets keys leave on any word from the standby that confirms a message which left after their call came, and that has come in this very turn. Otherwise it asks again, and the next word of any kind will do. Denials always ask again.

[The attempt that was dropped](overlapping-commits.md#one-round-trip-to-the-standby-dropped) had neither condition. `tests/models/confirmations.rs` holds with both. Without the first, a reply that was kept for a next try has an older commit, and IDs fall. Without the second, a slow disk replies long after a takeover.

No rule keeps a machine from answering a call that overlaps its takeover ([W3300](../bugs/W3300.md)). A word that waited through a stall which the machine has noticed does not count, so a pause during the standby's sync still ends in a refusal.

## Ask a recorder once

Each further look at a waiting call asked the recorder again, since its wish was dated by the look. It is now dated by the call.

## Not taken: no wait for the recorder

[This patch](no-wait-for-the-recorder.patch), against 0.5.0, sends a token's deed just before the reply and does not await the answer. With the standby's one word it gives four trips with tokens: a median of 11.0 ms and 10.4 messages. By itself it gives six, and 15.9 ms.

But if both of a site's disks are lost and the recorder crashes at the instant of the reply, a retry then gets new keys. That narrows the promise that tokens outlive both disks, so it is not taken.

Sending the deed beside the commit, before the standby has that, is unsafe. A replaced run's deed reaches a former recorder, a restart fetches it, and IDs fall.
