# Recorders

**Problem.** A lone machine had no second member. So it asked the far node before each reply, had that node store each token, and called the roll of its witnesses for a pair of its own.
At a round trip of 150 ms every rekey was late or marked. Two syncs in turn refused calls on slow disks ([P39](../bugs/P39.md)), and a copy could still deliver a key that the original then left unmarked ([L15](../bugs/L15.md)).

[Recorders](../../docs/recorders.md) has the rules. Paths are under `crates/site/core/src`.

| File | Job |
|---|---|
| `facts.rs` | The changes that are yet to be sent, and the tickets that replies hold |
| `service/replies.rs` | What each reply needs of the second member |
| `machine/choice.rs` | Whom a leader names, and when it names another |
| `machine/recorder/` | The leader's session, the recorder's own side, and a successor's seal |

## Choices

| Question | Turned down | Chosen |
|---|---|---|
| What waits for the recorder? | Each commit, as for a standby. A silent recorder would stall the node's relaying, and a fact sent with its commit can wait for three syncs. | Only replies. Facts go as they change. |
| Which facts are synced first? | All | Those of a token or a key within the node. Another key's owner matters only to how soon a revoked key is erased, so it is confirmed from memory and written within 400 ms. |
| When may a new recorder serve? | Once it has a copy, with a spare kept nearly current. That doubles the traffic, and a standby that takes over would need one ready. | At once. The view lists former recorders until the copy is stored. |
| How does a disk catch up? | Its facts are replaced by the recorder's. That needs a whole recorder, and costs the backlog at each restart. | It merges those that were sent since its position. Peers still say which keys are finished. |
| What does a leader do with no recorder and no quorum? | Stop, or keep the far node's memos as a second way to store tokens | `Check` for calls with no token, and a mark on every delivery |

## Cost

`drill steady --head-start 15 --duration 15` on Tidewater with no standbys, in three alternating runs of each release build on a quiet 32-core EPYC. A sync took 0.45 to 0.5 ms, and no run missed a rekey.

| | Nodes' cores | Wait in ms: median | p99.9 |
|---|---|---|---|
| No recorders, `9bd82a8d` | 4.12, 4.31, 4.00 | 3.27, 3.36, 3.10 | 10.4, 10.3, 8.3 |
| One at every node that has calls, `47c8f219` | 4.16, 4.36, 4.48 | 2.95, 3.09, 3.15 | 9.1, 8.2, 12.3 |

That is about 5% more CPU, since the confirmation takes the place of a `Check`. So every such node has one, and not only those with far pairs, local pairs or tokens. Traffic with tokens was not measured.

| Service given up | Until |
|---|---|
| A lone machine that restarts while its recorder is down only relays. The two must fail together, since a running node replaces a dead recorder within about 5 s. After a blackout each missing node stops those that it records for: on average one. | It is back or retired, or an operator's `take-over` |
| A leader that has lost its recorder and its quorum refuses calls with a token, and marks every key that it delivers | It has either again |
| A lone source issues keys for up to 3 s after its destination falls silent, as one with a standby does | |

## What failed

| First try | What went wrong | Now |
|---|---|---|
| A confirmation since the call came | It could be of an entry that was sent before the key was issued, so an empty disk lost the owner | Since the issue |
| Facts dated by the leader's disk | The model found that a new leader on an old disk dates them below another disk, which then does not fetch them | By its term, if that is later |
| The first witness that answers | It was often a keeper or the pair's other end, so one failure held up both | It prefers no neighbour, and then no peer ([S200](../bugs/S200.md)) |
| Asking a recorder only for a call | One that had died silently added 40 ms to a rekey that was nearly late | It is asked every 25 ms while there are calls |
| A machine that gives way tries again after 80 ms | On disks of 85 and 110 ms it outbid its heir, and 48 of 570 calls were refused | It also allows two syncs |

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/recorders.md) leaves out.

The leader names another in its next view, which takes one sync at the witnesses. It prefers a near one that is no neighbour, and moves to one when it can.

| It is replaced once it has owed | For |
|---|---|
| A confirmation. It is asked every 25 ms while there are calls. | 40 ms and two round trips |
| A sync | 95 ms, two round trips and two of the leader's own syncs |
| Any answer, at an idle node | 1 s |

It gets ten round trips if every other witness has failed within a minute. The next serves at once, and is sent the older facts meanwhile. Until it has them all, the view lists the last as a **former** recorder.
When a standby returns, the recorder stays listed so, and keeps its facts, until the last wrapped key is finished.

## Finer rules

[The manual](../../docs/protocol.md) of release 0.5.0 leaves these out.

Batches are held to 128 keys a round trip for 10 s after a far recorder has taken over 190 ms to confirm, twice in 2 s.
