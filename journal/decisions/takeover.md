# One process at a time, and takeover

## The problem

A node stopped serving whenever its one machine did: on four machines, five faults cost 33,647 of 450,000 rekeys. A second copy of a
node, run for 2 s, left the original stuck until it was restarted. Its neighbour had begun a new stream with the original's old run,
while the original kept the old stream. Both are the question of who holds a node's identity, so both got one answer.

## The fence

Only the chosen design was built. The others were rejected by argument, so they have no figures.

| Way | Cost of a reply | Why not |
|---|---|---|
| A lease on a clock | Nothing | A process that is paused between checking the lease and replying issues a low ID. Safety would rest on a timer. |
| Each destination refuses the old incarnation | Nothing | `enc_keys` is answered from keys bound earlier, with no message. It fences nothing for 3 s, and pairs within one node never. |
| Asking the destination for each reply | A trip across the city | Slower than a trip across the room, and no help within one node |
| A consensus group for each node | A trip to a majority | A third machine at each site, or key on witnesses' disks |
| **The partner confirms, in batches** | A trip across the room, with no disk | Chosen |

Every reply is fenced, not only keys. With the fence switched off, the search's commonest failure was not a low ID: it was a
replaced machine saying "not found" of a key that it had never heard of.

## The vote

The first design was Paxos on a numbered view, with votes on the witnesses' disks. A witness's disk may be old, so it could not vote
after a restart until it was enrolled again. Each way of enrolling that we worked through left a hole: a late `Accept` from a dead
process, with a high ballot, could outrank a view chosen since. Closing it needed every witness to answer.

There are only ever two candidates, so a lock does what ballots did. A witness grants one machine until that machine releases it,
and a restarted witness counts as having granted both. That needs no order, no disk and one round trip. The lock also records
whose disk is behind. Two traps remained, and each became a rule:

- A lone machine's `Hold` can void a grant that its partner has counted in a claim still under way. So it releases nothing until the
  partner has confirmed a later message, and it drops a claim of its own when it takes on a follower.
- A witness with two machines could vote twice. So votes pass through its own fence.

The model checker found no fault in the result: 8.1, 11.5 and 25.9 million states for one, two and three witnesses. It runs the real
voting code, but the pairing around it is abstract, and it has at most three claims, one restart of each kind and two delayed packets.

The price is that a machine cannot take over if most witnesses restart while its partner is down. `no-active` then asks for an operator.

## What went wrong

- **An empty copy.** A node that had started on an empty disk and never had a partner still reported an empty disk's position, so a
  standby added to it was sent nothing. Takeovers still passed, on fresh link key. It showed only as a shortage after four handovers.
- **False shortages.** For a few milliseconds after a start no link is up, and requests were refused at once. They now wait for up to 150 ms.
- **Young links.** All of a young link's key fitted in its working pool, and died with the machine: 26 misses in 1,280 rekeys, on four
  nodes after 3 s of head start. Keeping each direction to an eighth of the link's key made that 0, and changed nothing at saturation. On
  a dry link it shelved old key again and again, so it applies only while the device yields.
- **Sticky clients hid the fence.** With the fence off, the search showed no low ID in 2,000 seeds, since clients never went back to the
  replaced machine. A third of calls now pick a machine at random.
- **Unreadable records.** The fuzzer made the two machines hand over to each other without end. A machine whose node cannot start now takes no role.
- **The first 100,000 seeds** failed 46 times. Four causes were faults of the design: a question and its answer that chased each other after a
  clock had gone back; a copy that too few witnesses had told; a replaced copy that said "not found"; and a replaced machine whose stale
  ledger made a rolled-back peer say so. A fifth needed a forged announcement. The rest were the search's own: it combined clock jumps
  with a restore of every disk, and expected of two copies what the threat model does not promise.

## Figures

All are from `keybraid simulate SCENARIO --standbys`, in virtual time.

| Scenario | Missed | Longest wait |
|---|---|---|
| `crashes`: 1,680 excused, all refused as `peer_unreachable` in its partition | 0 of 1,260,000 | 7.0 ms |
| `takeovers`: 48 kills | 0 of 492,000 | 7.5 ms |
| The same with pauses, or with isolations | 0 of 492,000 | 97 ms |
| `saturation --load 1.26` | 0 of 6,804,000 | 5.3 ms |

At saturation a key burns 795 link bits and the share of the bound is 96.8%, both with and without standbys. The 99.9th percentile
goes from 0.4 to 0.8 ms. We compared at that one load, and did not search again for the highest.

A takeover costs Tidewater about 1.0 Mbit of link key, from `takeovers` against `steady` over the same time: 0.30 in the working pools of its
links, and 0.73 in unissued keys that are shipped again. So takeovers at one site, seconds apart, can drain its links. The unissued keys
could be kept only if the standby knew which had been issued, which would put a write in every reply's confirmation. We did not try that.

## Seeds that failed later

With moves drawn too, seeds 3,000,000 to 3,099,999 failed 180 times at commit 1be9749. All but six have a move. The
[fault search's page](fault-search.md#with-standbys-copies-and-moves) has the causes.

## Two late findings

**A fenced machine still stored keys for a retry.** It released no reply, so the fence seemed enough. But if its successor's disk was then
rolled back, its own disk won, and a retry got an ID below the pair's last. About 1 seed in 50,000 did that. Dropping its last writes
when it stops would miss the commit already under way, so a machine that is not sure of its role now holds masters' calls back from its node.

**Nodes that all lose a machine at once wait for one another,** since a witness's vote is fenced like any reply. The independent audit found it;
the model has no witness with a standby, and the search asks only for recovery once the machines are back. An operator's word for a few nodes does
not free the rest, because a new incarnation counts as having granted both machines. It has [since been mended](voters.md). Two designs were sketched at the time:

| Design | Would survive | Cost |
|---|---|---|
| Every machine of a witness votes for itself, unfenced, and the first weighs more | Losing every second machine | Not every first one. No rule can save both halves of an even split. |
| An active machine counts unfenced votes from the incarnation that it last released | Losing every standby | Needs an order on a witness's incarnations that holds across the claimant's restarts |

## Keeping unissued keys

A change of role cost 1.05 Mbit of link key, and the aim was 0.4 for a handover and 0.75 for a crash. Each figure is the fall in what pools and devices hold after
`simulate takeovers --standbys`, against `steady` for as long, over its 48 changes. For handovers, a scratch build made each kill a handover.

| Mbit, on seed 1 | Crash | Handover |
|---|---|---|
| Before, at `88c6b23` | 1.08 | 1.05 |
| A source keeps its keys when the destination restarts, and lists its own at a handover (`fba62ed`) | 0.70 | 0.39 |
| After changes to routing and reserves (`0e755cf`) | 0.76 | 0.44 |
| A link's leader keeps only the other direction's next gift, and not its whole share again. It costs 2% more packets. | 0.69 | 0.38 |
| After more changes to routing (`8110cfa`) | 0.81 | 0.46 |
| Not kept: an idle direction holds half a second of pad, and not one. It costs 11% more packets. | 0.77 | 0.39 |

So both aims were met, and then missed again, until [the cause was found](quicker-takeover.md#the-key). What grew is not key that is thrown away, which is about 0.59 and 0.26. It is the link key that served keys take, which went from 0.09 more than in
`steady` to 0.2 more. Longer paths after a change would explain that, but we did not trace it. Links' working pools are 0.24 of each figure, and shelving them before a handover is untried.

A source that crashes still loses its own unissued keys. A stored mark of how far it had issued would save them, but an old mark issues a key twice.

Kept keys get new IDs, or the destination would mark each as a possible repeat. An older destination refuses that, and the source would count keys that are gone while its masters wait. So the
destination says first that it takes them.

## A probe that was swallowed

The audit lost 33 keys when one node's two disks went just over a second after the other's were back. The peer had probed when the connection opened, before a node ran behind it. Its second probe,
when the node announced itself, fell within the 20 ms spacing, so the keys waited for a keep-alive: 1.1 to 4.5 s in simulation. With no spacing after a new connection it is 0.06 to 0.48 s.
