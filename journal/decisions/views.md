# Views

**Problem.** Votes, stamps, leases and rosters each answered "who is current?", each with its own rule for a restart. [L84](../bugs/L84.md), [L85](../bugs/L85.md), [L86](../bugs/L86.md) and [L88](../bugs/L88.md) lay between them.

| Option | Outcome |
|---|---|
| A rule for each case | Closed each bug as shown, and left a narrower one. It could give a lone site no second member. |
| A Raft library | Each trusts its disk, and a majority of such voters chooses twice with one old disk |
| **One register on the witnesses,** whose members are runs | Kept. It came to 2,573 lines added and 3,787 removed. [Its models](modelling-views.md) came first. |

[Who holds a node](../../docs/takeover.md) has the states, titles, timers and invariants. Paths here are under `crates/site/core/src`.

| File | Job |
|---|---|
| `view/register` | Paxos and quorums |
| `succession.rs` | What the next view holds, and what a view says of a disk |
| `machine/election.rs`, `voters.rs` | Ballots, retries, going wide, naming runs and changing lists |
| `machine/notes.rs` | The voter. Its notes are outside the node's commits and copies. |
| `machine/waiting.rs` | Who may propose: `Title` |
| `machine/active.rs`, `term.rs` | The leader's `Partner` states, positions, and which commits a base has reached |
| `node/standing.rs` | Applies rulings and leases to the node |
| `crates/site/store/src/convert/views.rs` | Turns the records of formats 2 to 5 into a first view with no leader |

## Choices that the code does not explain

- **There is no `Seal` message.** A member seals a view by waiting, and an offer to follow does so for a restarted machine. A run may follow again unless it has proposed a view with another member, who could lead from the old base (`is_sealed`).
- **A leader stops at any view that is not its own,** so pad whose grant is pending dies with it.
- **A base never falls,** so an old disk that leads needs no new lineage. Doubt is a base above every disk, so it needs no stored flag.
- **`take-over` keeps the lineage** if a named quorum agrees, since the base covers every grant.
- **A lone machine moves its position only in commits that await a base.** `Place::has_more` then stops it from passing for its partner's equal.
- **Challenges, seats and `latest.rs` remain.** They only choose which of two copies stops.
- **A leader that restarts while its dead standby is still a member waits** for that or for `take-over`, as in release 0.2.0.

## What failed

| First try | What went wrong | Now |
|---|---|---|
| A note's sync ahead of the node's batch | Calls waited for three syncs, and 3 of 200 were refused at 85 ms | The batch stays open meanwhile, and notes wait 2 ms to share a sync |
| A wide quorum without the partner | Two copies of a sole witness let both machines win | It needs both machines, or the operator's word |
| A sleeper that goes on from memory among restored witnesses | 124 of 600 seeds that aim at roles failed | It starts again from its disk (`is_forgotten`) |
| A lone node reads its peers before it is admitted | A peer with an old disk discarded their frozen reserve | It reads nothing for up to 50 ms |
| `take-over` does nothing without a quorum | An operator could not see a lone survivor's reserves, and the site did not relay | It relays after a second, as a sole machine does |

Six scripted tests failed only because views changed the timing. Each showed an older race:

| Test | Cause | Mend |
|---|---|---|
| Four single faults | A destination came back on one lane before the other, so for an instant a relay seemed to blame, and key went by one path | A shipment that was silent on both lanes blames no path until it arrives |
| A flood elsewhere | The second lane was sought only for the largest lot, so a pair that refuses one path was refused | It is sought for the least lot too |
| A change of role on a slow line | A rekey took 200.6 ms, of which 55 were behind two pages of late memos | 48 are in flight, for 128 |

## What they cost

| Measure | Release 0.2.0 | Views, before recorders |
|---|---|---|
| CPU of `simulate steady --duration 20`, one run each on a busy machine, with the round's other changes | 7.2 s | 6.7 s |
| The same with `--standbys` | 10.3 s | 10.2 s |

`simulate takeovers --standbys` missed none of 492,000 rekeys. `drill takeovers --standbys --head-start 20` ran three times each, alternately, on a 32-core virtual machine whose host was quiet only in the third round:

| Rekeys missed | First | Second | Third |
|---|---|---|---|
| `ece3a7b` | 485,783 | 106,298 | 85 |
| `17776962` | Ran out of open files | 1,646 | 0 |

A takeover takes two syncs at the witnesses, and a handover three. A leader could propose its heir's view in its own first ballot, for one sync, but that is not built. [Some service is given up](../reviews/service-under-views.md).

## The gate

Views were to show, on 100,000 fresh seeds, no new kind of failure, no lost or reused key, and at most 1.5 times the old protocol's failures. **They have not passed it:** time allowed 78,000 seeds, and five lose a key.
The seeds begin 20,000,000 into the ranges 0 to 5 and 8 (× 2⁴⁰). Each build ran its own search, and the later one has recorders, wrapped keys, distance, and wider excuses past the budget.

| On the same 78,000 seeds | `de542212` | `acebed48` |
|---|---|---|
| A key is lost | 3 | 5 |
| A key is acknowledged with one copy | 3 | 0 |
| An ID falls, or a repeat has no mark | 2 | 0 |
| A hang or a miss, on poor lines | 672 | 7 |
| The same, elsewhere | 5 | 2 |
| Neither of two copies stops, or an answer is late | 6 | 1 |

Three of the five were [L235](../bugs/L235.md), and the others [K250](../bugs/K250.md) and [L250](../bugs/L250.md). The copies were [S250](../bugs/S250.md), and four of the hangs on poor lines [S252](../bugs/S252.md) and [S253](../bugs/S253.md).
Views stay, since the old protocol loses keys in the range that keeps to the budget, and they lose none there. The first 36,000 of these seeds, or so, also found [L230](../bugs/L230.md) to [L234](../bugs/L234.md), so they are no longer fresh.

After those fixes, 20,000 fresh seeds from 34,000,000 into the same ranges lost no key. Six failed:

| Seeds | Failure | Cause |
|---|---|---|
| 34004307 | An ID falls | A reply waits for its deposit, and the pair's next overtakes it once the slave has moved |
| 8796127022974, 8796127023500 | A refusal comes just after 200 ms | A run takes in its recorder's facts and its waiting calls in the one turn in which it is admitted, which lasts up to 28 ms |
| 8796127022596, 8796127023279, 8796127024024 | A pair gets no keys, on poor lines | Not traced |

## Broken variants

| The models catch | Plant | The search catches it |
|---|---|---|
| A bare majority of any runs; recovery by name | `AnyMajority`, `RecoverByName` | Only in the seeds that aim at views, where a witness forgets between two quorums |
| A member joins before it has caught up | `JoinBehind` | The same. The standby must be deaf, since a small copy arrives in one message. |
| A wide quorum keeps its lineage; a disk's lineage is ignored | `TrustMemory`, `OneLineage` | Yes |
| A grant with no new base | `GrantWithoutBase` | Yes |
| One restarted member suffices; a copy overwrites later bytes | `ClaimWithAnyDisk` | Yes |
| A retry with no commit | `RetryWithoutCommit` | Yes |

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/takeover.md) leaves out.

A disk's **position** is the number of its last leader's first view, and a count of commits.

A leader's first try needs no promises, so it costs one sync. Any other run's costs two.

A witness's report of a later view is dropped if a named quorum denies it within 150 ms, so no one witness can depose a leader.

A leader also proposes a view for each grant, for a new lease, to name a witness that has restarted, and every 4 s. It names a witness's second machine while the first is silent.

It **gives way** to a follower that could win, if its own disk is behind, it is stopping, or its certificate has under a minute left. It sends its last commit and stops, and the follower proposes a view of both.
For a handover, or a disk that is less than 100 ms behind, it first needs a quorum to store a view, and otherwise serves on.

| Timer | Length |
|---|---|
| A leader beats every | 20 ms, or 45 after 2 s with no call |
| A follower stops once a beat is overdue by | 50 ms |
| A follower is dropped once it has owed an answer for | 48 ms |
| A disk is behind if a commit takes it | 100 ms longer than the other, or over 95 ms and 2.5 times as long, or over 95 ms for half a second |
| A machine that has given way proposes itself again after | 80 ms |
| One that may be behind lets its partner go first for | 300 ms |
| A silent named run is waited for, before a wide quorum, by a newcomer; by a leader | 1 s; 5.5 s |

Each new session waits for a confirmation too. Otherwise a machine that woke among restored neighbours could tell them that key is unspent, which its successor has spent.

An heir issues a [far stock's](../../docs/protocol.md#far-stocks) ready keys, if it has a commit of the leader that it followed. So that no disk can contradict it, a leader writes a commit about such a stock only once the follower has received it, or has been dropped.

The follower keeps the ledger built, so a backlog of keys does not slow a takeover. After it rejoins, that takes a few seconds for each million keys.

Either machine takes calls. The follower passes them on, and keeps them through a takeover. A call that cannot be served within 192 ms is refused with `catching_up`. So are those that a follower finds waiting after a pause. A machine that is starved of CPU refuses `enc_keys` as `overloaded` instead, and keeps `dec_keys` [for longer](../../docs/api.md#past-capacity).

A lease is worth 32 ms of the clock, and is renewed while 33 million serials are left. None may begin more than 17 minutes ahead of the clock. A start without first-hand witnesses begins at that bound, so it is above every earlier ID even if all records are lost.
A start straight after that waits up to 48 ms for the clock.

### Who may propose itself

A machine proposes itself once it has [sealed](../../docs/recorders.md#when-the-machine-restarts) any recorder, and only if one of these is true. Otherwise it raises `no-active`.

| Condition | Why it is safe |
|---|---|
| The last view names its run | It has every commit |
| The view names neither machine's run, and it has the later disk. Or the node has no other machine. | Only one disk is bad at a time |
| The view has no standby, its active run was on this machine, and the disk has reached the base | Nobody else can have gone on |
| The view is guarded and had a member on this machine, the disk has reached the base, and the partner has been silent for 2 s | The sealed recorder stops the partner |
| An operator has ordered `take-over`, and the partner is silent | The operator says so |

The active machine keeps one of four states for its partner, in this order:

| The partner is | Commits wait for it | Until |
|---|---|---|
| Out | No | It has been sent every record |
| Joining | Yes | It has stored all that was done without it |
| In step | Yes | It is silent, its disk is slow, or it is revoked |
| Dropping | Yes | A view without it is chosen, and it is out again |

### Busy machines

A machine that is short of CPU probably shares the cause with its partner, and a change of role would add to the load. So each measures how late it has been running. While that is over 3 ms, it waits
40 times the excess longer for its partner, up to 5 s. From 7 ms it also lets replies gather for one confirmation. A closed connection still acts at once, and a healthy machine still replaces a starved partner.

### A machine that is losing its peers

An isolation seldom parts a machine from all its peers at once. If it became the only member meanwhile, its partner would fall behind, and could not take over later. So when a peer or the partner is slow to answer, both
machines ping up to 24 near peers. The active one hands over only for a peer that sends it nothing, and that has answered the standby for 5 s since its last miss. At the witnesses, one that reaches less is heard last. If the partner is the very first to go, nothing shows which machine is being cut off.

In a split between all first and all second machines, sites try to take one side. First machines claim first, unless about three quarters of the sites were active on their second.
A site can end on the other side if the split parts its own machines first, or if its standby has heard from no other site that has one ([P46](../../journal/bugs/P46.md)).

### A second copy

1. A peer talks to one process, the **holder**. A later incarnation on the node's other machine takes its place at once. Any other rival makes the peer challenge the holder.
2. A holder that answers within 150 ms, or a few round trips, keeps the node, and the rival is told `Replaced`. Otherwise it is the other way round. A restart does not wait for that, since the old connection closes.
3. A process that any peer calls replaced asks its witnesses, and for 5 s answers `catching_up` for keys that it does not know.
4. One that half of its witnesses call replaced stops. If its partner replaced it, it follows that one. Half of a list that it is [changing to](../../docs/takeover.md#changing-the-list) can stop it too, by saying for 450 ms that a copy holds the node.
5. If a copy of itself did, it refuses calls with `catching_up`, and raises `second-copy`, **until it is restarted**. Nothing can tell a copy that has gone from one that is paused, and that may hold keys which no other disk has.

A machine of a pair starts without a role, so no peer would see it as a rival. While it waits, it asks its partner and its witnesses, who challenge the process of that machine that they deal with.
If that one answers, and has a role, the waiting one stops as in step 5. It takes the partner's word, or that of half of the witnesses. A new process makes and takes no offer until 150 ms after it has reached its partner, so that the answers come first.

## Finer rules

[The manual](../../docs/takeover.md) of release 0.5.0 leaves these out.

The active run proposes a view for each [grant](../../docs/protocol.md#pools-and-grants), for a new lease, to name a witness that has restarted, and every 4 s.

### States

| State | The machine | It goes to |
|---|---|---|
| Waiting | Has no role. Every run starts here. | **Active** when its proposal is chosen. **Standby** when the active run opens a session. **Relaying** if the node has one machine, or a `take-over` finds no quorum. **Replaced** if another process of its machine has a role. |
| Relaying | Runs the node on fresh link key, and gives applications none | **Active** when its proposal is chosen |
| Active | Serves | **Waiting** when it hands over, or hears of another's view |
| Standby | Stores and confirms commits | **Waiting** when a heartbeat is overdue, or the connection closes |
| Replaced | Refuses every call | Nothing, until it is restarted |

A machine proposes itself only once it has [sealed](../../docs/recorders.md#when-the-machine-restarts) any recorder, and knows that its partner cannot have a [later disk](../../docs/standbys.md#after-a-blackout).
[The journal](views.md#who-may-propose-itself) has each case.

The active machine hands over if its own disk is slow, it is stopping, or its certificate is about to expire. It sends its last commit and stops, and the standby proposes a view of both.

| Timer | Length |
|---|---|
| Between heartbeats | 20 ms, or 45 when idle |
| A standby stops once a heartbeat is overdue by | 50 ms, or 350 if no view names it |
| A standby is dropped once it has owed an answer for | 48 ms |
| A disk is slow if a commit takes | 100 ms longer than on the other, or over 95 ms for half a second |
| A silent named run is waited for, before a wide quorum | 1 s, or 5.5 s by the active run |

Before either gives up, it takes the other's **pulse**, from a thread and on a connection of their own. If that one's engine is behind with its work but has not hung, it gets 100 ms more. A machine that is itself short of CPU gives it up to 5 s, since a change of role would add to the load.
One with no pulse gets only about as long as this machine's own stalls. A standby refuses calls once its partner is 300 ms overdue.

### Quorums

A quorum has one of the node's machines, and is of two kinds:

| Quorum | Needs | The lineage |
|---|---|---|
| Named | Most of the named runs, or half with the first | Goes on |
| Wide | Any runs of 4 of 5 witnesses, or of all of 3 or fewer. With all of the node's machines, any runs of most. | Begins anew, so the reserves are frozen or discarded |

If the last view has a standby, a wide quorum needs both machines or the operator's word, unless the site has a [recovery node](../../docs/recovery.md#limits).
