# The simulator and the fault search

Most of what can go wrong needs two or three faults within a few milliseconds of each other. Drills on real
processes reach that by luck, a few times an hour. So the protocol core also runs in virtual time, where a
seed draws a small network and its faults and always gives the same run.

## Choices

- **The disk is modelled as records, not files.** A batch is lost or kept whole, which is what the store
  promises and its own tests check. Running the real store would put real syncs into every seed.
- **Applications judge each answer as it comes.** A key reported unknown fails the seed at once, even if a later
  call would have found it. Failures then sit next to their cause in the trace.
- **Faults aim at the nodes that pairs use**, and a third of them start within 20 ms of another's start or end.
- **Coverage is counted from outside the nodes.** It showed what the first seeds missed. In 500 of them none
  raised `no-key` or `no-witnesses` or let a key expire, and only 60 drew on a reserve. Longer faults, longer
  warm-ups and heavier pairs fixed that. CI fails if any case goes unreached.
- **Planted bugs test the search.** Trusting an old disk went uncaught in 2,000 seeds, twice. The search gained
  a drought before two nodes are restored, so that the old disks hold spent key. That was not enough, because the
  planted bug was too weak: its node ignored the witnesses but could never get a new stamp noted, so it never
  spent the reserve. It now takes a new stamp and keeps the reserve.

| Planted bug | First seed to catch it |
|---|---|
| A repeated ID, a key for the wrong pair, an unmarked single path | 0 |
| Sending before the sync | 55 |
| Trusting an old disk | 75 |
| Skipping authentication | 100 |

The allocator takes about 13% of a Tidewater run. With mimalloc, 160 s took 7.4 and 8.0 s against 9.8 and
10.4 s on a busy machine, but peak memory rose from 285 to 346 MB. The daemon is the same program and has a
memory target, so the system allocator stayed until [the node was measured](../measurements/node-cost.md) with huge pages off.

## The speed of a Tidewater run

The aim is 30 times real time. Under `perf`, 75% of `simulate steady --duration 100` is the core, 13% the checker and 12%
the simulator. No function takes 5%, and the most goes on look-ups in the ledger. So the rest must come from the core.

| Change | Share of samples | Kept |
|---|---|---|
| Keep no records for a node that the scenario never kills | 5.8% to 1.1%, and 324 MB to 228 | Yes |
| Work out a key's paths when it is cut, not when it is issued | 3.3% to 2.0% | Yes |
| A queue beside the agenda's heap, for timers that arrive in order | 2.8% to 3.0% | No |
| Huge pages | Within the noise, and 35 MB more | No |

## Bugs found

Each has a test that fails without its fix. They are in `crates/lab/sim/tests/scripted/found.rs` unless a file is named.

| Bug | Fix | Test |
|---|---|---|
| A link that had lost its secret drew 32 bytes a second for a new one, so it never got past diverged key that had piled up in its device. | Each diverged block makes the next draw eight times larger. | `a_link_without_a_secret_gets_past_diverged_key_in_its_device` |
| Late shipments pushed a session's secret off the far end's keyring. The pair was refused for ever. | A `Hello` that lacks the session's secret moves it to a common one. | `a_session_outlives_the_peer_forgetting_its_secret` in `channel/tests.rs` |
| A key issued just after the slave's node had silently restarted expired there up to 3 s early. | The slave's node allows for a loaded key not having been issued yet. | `a_key_issued_just_after_the_slaves_node_restarted_gets_its_whole_lifetime` |
| Two runs of a node within a second could gossip "up" and "down" under one version. Nodes that had heard one ignored the other, and never used the link. | A version's parity says whether the link is usable. | `two_runs_in_one_second_never_give_one_version_two_meanings` |
| With one path left, a pair that refuses single-path keys had them bound ahead and then discarded, over and over. It burnt 226 kB of pad in 30 s and got nothing. | None is bound ahead for a stock with such a pair. | `a_pair_that_refuses_single_path_keys_does_not_burn_the_one_path` |
| An age limit of a few seconds kept pools below the floor for bulk traffic. | The limit is at least 15 s. | `a_short_age_limit_does_not_starve_bulk_traffic` |
| One end had opened a session when the other lost their last common secret. It no longer answered `Hello`, so no new secret was sent. | A `Hello` with no common secret is always answered. | `a_hello_is_answered_when_no_secret_is_left_to_prove_anything_with` in `channel/tests.rs` |
| Many secrets arrived at once, and a restored key came hidden under one that had already left the keyring. It was dropped and never sent again. | The receiver asks for it again. | A pinned seed, removed in `a1d9b875` |

The last two each showed in one seed of 100,000. Two attempts to script the last failed, so its test pinned the seed.

A script found one more. Bulk keys slipped through while normal ones were refused, because their floors were
0.5 s apart and a level is trusted for 1 s. The floors are now further apart.

A test on real processes found another, by failing in 1 of 12 runs on an overloaded machine. A link is reported
as up while still empty, and news of its first key waited for a heartbeat at each hop. For over 300 ms, sources
served single-path keys or refused. That news is now urgent during a link's first second.

## Failures that changed the search instead

These are limits of the design, or were mistakes in the search.

- **A retry after a restart.** A collected key stayed only in memory, so that it left the disk in time, and the search
  excused a retry that followed a crash. For `dec_keys` that was wrong: the [independent audit](refusals-and-retries.md) lost a
  key that way. The excuse is now only for `enc_keys`, and for a lost disk.
- **Both disks, the slave's first.** A master's node hands out keys for up to 3 s after the slave's node has silently
  lost its disk. If it then loses its own, those keys are gone. That counts as both nodes losing their disks together.
- **A backlog of restores.** Lost keys are sent again ahead of new ones. One seed had so many over one slow link
  that bulk requests were refused for over 30 s. The limit now counts from the last restored key.
- **Retiring a node's last link** makes other nodes treat it as gone, and answer "not found" for keys that only it
  holds. The search no longer does that.
- **A 46-minute stall** delivered all its packets at once, which looked like a storm. TCP would have given up, so
  the model now drops what has stalled for 30 s.
- **Impossible requests.** Some pairs asked for batches above their quota, filled it with keys whose replies they
  had dropped, or started after the run had ended.

## The quota

For a time the search ran most seeds with no quota, because pairs that drop replies leave keys uncollected until they
expire. That way, 100,000 seeds passed at `78963a3`. A review counted this as a loosened test, and the default quota was
put back. At `4967fee`, 17 of 100,000 seeds then failed, each ending in `quota` refusals of a pair that asks for 96 or 128
keys at a time.

The applications now keep their own count of each master's keys. In seeds 18748 and 97459 it is 9,984, all from lost
replies, and so is the node's. The refusals were right and the demand was wrong. Two checks replace it, with the same
seeds, workload and limits:

- **Every `quota` refusal, at any time, must fit the count.** Before, none was judged.
- **A rightly full quota only puts the demand off.** Excusing the pair would miss a count that never comes down, so the
  run goes on for the hour that the keys take to expire. All 17 then get keys. This starts only at the old limit, so
  a seed that passed before runs as it did.

The count uses the replies as the node wrote them. Counting every unanswered call as served would be simpler, but a
lost reply may have been a refusal, and the count would then be too high to judge by.

A first version aged a call's keys from when it was made. It failed 9 of the 8,381 seeds that have a quota of 128, all
with calls waiting at a paused node. Tests in `search/trial.rs` show that the check catches a node that refuses one key
early, and one that counts keys for 3 s too long. A ledger changed to keep counting one key in 64 fails seed 2.

The check found a bug in seeds 90809 and 97456. On a slow disk, a call was refused as `overloaded` after its keys had been
counted, and with no `Idempotency-Key` nobody could ever collect them. They filled the quota until they expired.

## After the design pass

With the core restructured and its floors changed, 2 of 100,000 seeds failed at `735f352`. None fails at `67ac28d`, nor any of the next
100,000, which had not been tried before.

- **Seed 25233 was a bug.** A destination lost its disk while its keys were being restored. The source went on sending them in the
  lost session, at any price, and burnt 46 kB of a thin link in 30 s. The shipment with a new secret shared a timer with
  top-ups, which kept failing and putting it off. Restores now stop when the peer says that it has no secret, and the secret has
  its own timer. A script with rich links passed with or without the fix, so the test pins the seed.
- **Seed 45642 was the checker's mistake,** though it read as reused key. Across a one-way partition a source sent one `Bind` 51
  times in 78 s, and the checker remembered a message only for 30 s and 64 others. It now forgets none. Another model checked the
  trace, and that no reuse which the old rule caught gets past the new one.

The search does not catch either of two bugs planted in the [loans of serial numbers](witnesses.md#restarting-in-a-minority) within
2,000 seeds, since it seldom restarts a source inside a minority with its clock set back. Storms in `scripted/witnesses.rs` do only
that, and catch both. CI runs 200 of them, and 3,800 more passed once.

## With standbys, copies and moves

At `51b66c0`, 17 of 75,000 seeds failed, 16 of them with an acknowledged key reported unknown. Nearly all had a slave that did not
read a reply. Its 3 s to ask again were a timer in one process, and each new feature gave the key another process to be served by.
The first guess, a timer that runs while its machine cannot answer, explained about one in ten.

| Cause | Fix |
|---|---|
| The end of the 3 s was reported before the erasure was durable. A crash brought the key back, and the source no longer had it. | The report waits for a sync. That is at most five more a second. |
| A key that came back was served, and comparing ledgers then erased it at once. | A report does not end a key that this run has sent. |
| The timer ran at a machine that was cut off, or paused for under 300 ms. Its disk later won. | It stops while the partner is silent and the machine is not alone. |
| It ran at a second copy while the slave called the first. | For keys from the disk, it stops while peers tell of the first. Stopping every timer would have let memory grow without bound. |
| It ran at a moved slave's old home. Stopping it on `Seek` cured half: the new home need not ask there, and never does if it is the source. | The source marks the key and sends `SoughtElsewhere`. |
| A key was bound with a copy. The original doubted itself for 5 s, and the source was down for longer. | A node asks the source about any ID above all that it has entered. |
| A repeat restarted the timer, and so kept the key in its quota where no recount could be had. | It is reported as collected when its first 3 s end. |
| A call came just before a node started again, and got a second deadline: 209 ms. | The machine times such calls. |
| Notes for a witness that was paused for an hour piled up, five a second from each node, and read as a storm. | After 10 s of silence it gets one every 4 s, unless it is needed for a quorum. |

The first version of the source's mark disregarded the old home's reports for good, which left collected keys on the source's disk.
It also stored whose key it was, so the key counted against the quota after a restart. The old home now confirms, and is then believed again.

Three checks were wrong, and each now excuses one more case:

- **A restored copy of one machine's disk** lacks what that machine had missed before the copy was taken, not only what came after.
- **A key that only a restored disk still held.** The slave had let its 3 s run out, both nodes had erased the key, and an old disk served
  it again. If that node crashes once more, nothing need be left that tells of the reply. Refusing to serve from a disk that
  might be old would instead fail every slave whose master's node is down.
- **A new home that restarts just after the last fault** drops its guests, whose other copies then wait to expire.

With all but the short pause and the deadline fixed, 2 of 99,000 fresh seeds failed, one of each. Three rarer kinds are still open:

| Seed at `ad9cc44` | What happens |
|---|---|
| 23125168 | A source resumes from a pause and serves its former slave, after the old home's timer has run out. The slave then moves back to that home, which does not fetch keys of its own stock. |
| 23040073 | Every disk that held a key is lost, but the checker does not count a second copy's start from an empty disk as a loss. |
| 23088189 | A call is not answered within 200 ms as a machine returns from a silent crash. It has not been traced to its end. |

## With standbys, moves, second copies and restores

At `51b66c0`, 17 of 75,000 fresh seeds failed. After the fixes, [lost replies](lost-replies.md) above all, none of 99,850 from 12,000,000 failed at `0f368a0`, and
3 of 103,900 from 13,000,000 at `8a5b862`. So one clean run of 100,000 shows little. These, from that range and others, are not fixed:

| Kind | Cause |
|---|---|
| IDs out of order | Two copies of one machine, and the earlier one cut off from its witnesses. The threat model states it. |
| A key not found | A slave moves back to a home whose 3 s have run out |
| A call unanswered for 200 ms | At a node with a standby. Not traced: seed 13064782. |
| A key not found | At a node that was paused while its second copy ran. Not traced: seed 13056609. |
| A collected key left on a disk | After two old disks and a move. Not traced: seed 13077556. |
| A key not found | The checker's fault: it misses a second copy that starts from an empty disk |

About one seed in 25,000 waits out an hour's quota, and takes ten minutes. The planted commit to one disk is no longer met in the first 2,000 seeds, and has a script instead.

## Closing the open seeds

| Seed at `7c3bf81` | Cause | What was done |
|---|---|---|
| 59012358 | The node never left one poll. For up to 200 ms routing offers a link that has just gone silent, and that link declines with no time passing. Requests of two sizes reset each other's count of declines. | The count stands until time has moved on. A poll now does at most 1,000 rounds, and the search fails a seed that reaches them. Four scripts and 1,000 storms failed to reproduce it, so only the seed shows it. |
| 59011833 | It waited out an hour's quota, and the checker recounted 10,000 keys for each of 60,000 refusals. | A full count is good for 0.8 s. A seed that runs for ten minutes is now a failure that has a name. |
| 13064782, 23088189's kind | A kill at a write of one machine was not counted as lasting until that machine was back. | Mended in the search. |
| 13077556 | Both nodes went back to disks that held the key under the ID that it had before it was renumbered. Neither can know that it was collected. | It is a limit of restoring both disks, and the checker now says so. |
| A slave back at a home whose 3 s had run out | The timer | Gone with [the timer](lost-replies.md). |
| A second copy that starts from an empty disk | The checker did not look at that disk. | It looks whenever a copy starts. |

## Narrowing the excuses

Every waived check is now counted and printed. A use counts only if the check would have failed without it.

**Two lost disks.** A limit in time hardly bites, since most seeds' faults fall within 8 s. So the search also looks at the modelled disks whenever a node
starts: a key that was always on one of them has no excuse. The excuse is still needed in one seed of five, because a quarter of all seeds restore both nodes on purpose.
Looking for the key's bytes misleads in two ways that took 100,000 seeds to show: a second copy's disk may be the one that counts, and a 2-byte key turns up in a page by chance.

**A collection that is undone.** Any later crash of the slave's node used to waive the checks for a repeat and for erasure. Now the crash must come before the collection was stored, or bring an
older disk. The first version failed 50 of 1,500 seeds, all with an `Idempotency-Key`, whose key stays stored. The second failed 21 of 6,000, where an unconfirmed key was sent again after a lost disk and looked fresh.
The two now apply to 30% of collections in the first 600 seeds, where the old rule applies to 60%.

**Clock jumps** excuse nothing, and no seed needed them to.

**A check that had gone blind.** Once nodes erased keys whose reply never left, the checker's count for the quota was too high to catch a refusal one key early. Its own test showed that.

## Checking the rule, not its effects

A second winner is usually told that it has been replaced within a millisecond, so a planted bug in the vote seldom reached an application. The search now asks the machines directly whether both are alone,
and looks on the standby's disk for each key that is acknowledged.

| Planted bug | First seed, before | After, at `5b719fc` |
|---|---|---|
| A commit to one disk | None in 2,000 | 102 |
| Half of the votes is enough | Only the model | 74 |
| The old list of voters is left open | | 22 |

## A false `take-over`

The threat model was right: no key is issued twice. In 6,000 storms with false words at several nodes, half of them with the first machines cut off from the second ones, no pad, key or ID was used twice.
With an old disk trusted, the same storms reuse pad at once. In one of 1,500 earlier storms two runs took the same lease, and bound different keys under one serial number. Their tags differ, so their IDs do.

## Changing voters

Reading the first version found one hole, and its model confirmed that and found another.

| Hole | Rule that closes it |
|---|---|
| The follower wins just before the old list is closed, and holds it again. | The follower confirms once more after the closing. |
| The leader clears the new list, restarts, and goes back to the old one with its partner. A machine with an empty disk then wins on the new one. | A machine clears only the list that its own disk names. |

The model restates the steps, since the real ones need a whole machine, so the search is what tests the code. No path that needs the first step, closing the new list, turned up in 6 million states, which was not the whole space.
With both machines' disks lost in turn, the search made both win in 2 of 96,000 seeds. That is a stated limit, and is no longer drawn.

## Losing a machine at every site

One seed in ten begins with this. Demanding every rekey failed 6% of them, on rings of young links where one takeover follows another, so rekeys within a second of a change are counted but not demanded.
What was left found bugs that have nothing to do with many sites.

| Bug | Fix |
|---|---|
| A booking that was lost in a relay's takeover held up its stock for a second. | Bookings are made again in the link's new session. |
| A booking fell overdue within 20 ms of a probe, so none was sent, yet an answer was expected. A healthy link was routed around for 400 ms. | An answer is expected only to a probe. |
| Each booking for a silent destination was reported at once and replaced. Sixteen stalled in 10 ms, and stopped the stock for 2 s. | None is replaced early while the destination is away. |
| A machine woke to old offers and became active after its partner had won. Its voters were closed, so none said that it had lost. | One that cannot serve gives way to a partner that is alone. |
| After a restart, unconfirmed keys were ordered by stock, so a pair at its limit lost a new key before old ones. | They are sorted by ID. |
| A moved slave's key came twice to a source that had lost its disk, and the second copy stayed there. | Serving a key calls off its guest. Two scripts failed to reproduce seed 200004813 at `19ad3ea`. |

Where most of a node's witnesses change roles together with it, its stored key stays frozen. That needs a network with under three nodes that have no standby.

## Batches before the last pass

Each batch used fresh seeds, with debug assertions on. The search changed between batches, so a seed needs its commit.

| Commit | Seeds | Failed |
|---|---|---|
| `19ad3ea` | 96,000 | 28 |
| `513d9ee`, with fixes to the checker | 120,000 | 18 |
| `5b719fc` | 120,000 | 9 |
| `aaeb91c`, and `3211a45` for the first few | 120,000 | 6 |
| `9523deb` | 120,000 | 2 |
| `4816927`, from 310,000,000 | 300,000 | 9 |
| `98dc2bc`, the chunks that had finished of a run from 320,000,000 | 116,000 | 1 |

## Tracing the last kinds

| Seed | Cause | What was done |
|---|---|---|
| 310053865 at `4816927` | A machine that had been replaced woke, and answered `Recount` from its old ledger. A script showed worse: its ledger could make a node with an old disk conclude that both lacked a key, which the winner then erased. | Any word that a key is lacking counts only after a commit, which a replaced machine cannot finish. Holding such packets in the fence needs no sync, but would have held up every new session in a takeover. |
| 310229877 | A moved slave's key passed from its source to its old home between their two answers. | Only the source says that it is gone, after comparing ledgers with each former home. Asking twice, the first idea, only needs one more lost disk to fail. |
| 310139024 | Both disks had gone back, but the checker missed that a second copy started from one. | Mended in the search. |
| 310176356 | The winner of a vote paired with a copy of the loser, and gave its grants back. The loser then won too, and resumed under its old lease. | A voter tells a claimant that its partner has run the node since. That needs voters that have not restarted. |
| 310044506 | Not stuck. A full disk restarted a node 18,000 times, and each start merged every page of spent device keys into a sorted list. | They are sorted once. It still takes 215 s of CPU, mostly to copy the modelled disk. |
| 320254330 at `98dc2bc` | The model gave a paused node all that 13,378 runs of a crashing peer had sent, and it answered each once. A real one finishes no handshake. | The model keeps each machine's newest 256 connections. |
| 240319611 | Not the drain, but what followed: a critical stock went on filling itself for 15 s after its pair had stopped. | After 2 s with no request it keeps enough for one. Bulk was back in 17 s, from 30. |
| 400107181 at `010dc38` | A repeat that got 400 renewed a key that had been read, so a full pair dropped an unread one first. | It no longer does. |
| 401248458 at `fdec6aa` | With both applications at one node, a master's broken retry was taken for the slave's reply. | A later `Written` still counts. |
| 406612966 at `c4fe99a` | A master moved while its node was between two runs, and had just been given witnesses that knew nothing. | A machine that is not serving gives the ceiling on its disk. Ignoring witnesses with no note was tried first, but a destination's old figure looks like one. |
| 408209698 at `346ea1a` | A slave asked for an unread key at one home, went back to another, and was taken to have moved on there. | A return forgets which later keys it has had. |
| 420171874 at `d2f4c30` | **Pad was used twice.** A paused process read that it was replaced, and that its copy had gone, in one go, so it carried on. Its neighbour and two of its three witnesses were then restored. | Being replaced ends an incarnation for good. The limit still stands if that word is lost too. |

The spin of 59012358 had been put down to a link that had just gone silent, which is why no script met it: a decline marks such a link as empty.
In fact the first path was held up, and the second, chosen for a thin lane, was given the whole shipment. A script of that spins without the fix.

**Two keys that the audit lost** when both nodes' disks went 1.1 s apart took two tries. An emptied source waited for a tick, and restores went four small shipments to a tick. Mending that cut
500 ms to under 100 in a script, and lost the same two keys. Printing each attempt in the real storm showed why: earlier crashes had stranded 2,300 keys that nobody was ever given, and all went
first. The newest handed-over keys now take turns with them. Sending those at the quicker pace too drained new links below a busy pair's floor.

**The two wide excuses** now rest on the modelled disks, which are read every 0.5 s and at each stop and start. A lost key is excused only if no node erased it before it was on neither disk.
A leftover key is excused only if both nodes hold it or await it. Neither found a bug, and the shares barely moved, since a quarter of all seeds restore both nodes on purpose.

## What still fails

| Commit | Seeds | Failed | Missed rekeys while every site loses a machine, among those |
|---|---|---|---|
| `fdec6aa` | 93,250 | 7 | Not demanded within 1 s of a loss |
| `4f9e261` | 128,500 | 26 | 16 |
| `c4fe99a` | 192,000 | 39 | 35 |
| `346ea1a` | 159,500 | 20 | 17 |
| `cda3fb4` | 312,000 | 36 | 33 |
| `d2f4c30` | 203,750 | 15 | 14 |
| `bccf5ce` | 125,500 | 14 | 11 |

Each of those was stopped for newer code, and counts its finished chunks of 250 seeds. Many of the other failures were the checker's: it did not know that any call keeps its
unconfirmed keys the newest, or that a crash can undo an erasure.

**At `2a9f5a3`, all 300,000 seeds from 450,000,000 finished, and 32 failed.** None used a key, pad or ID twice. Of them all, 20% needed `lost-with-both-disks`,
21% `collection-undone` and 40% `forgotten-by-both`.

| Failed | Kind | Seeds |
|---|---|---|
| 28 | A missed rekey while every site loses a machine. These were not traced one by one. | 450008855, 450018684, 450020084, 450034043, 450047990, 450049058, 450056532, 450069875, 450101566, 450118177, 450153661, 450155800, 450164406, 450182232, 450186398, 450191820, 450216705, 450217897, 450225360, 450230895, 450250285, 450262285, 450272836, 450275109, 450276366, 450277780, 450278847, 450282306 |
| 2 | IDs out of order at a node with a standby, while a second copy of one machine ran and that machine was cut off. Not traced further. | 450121406, 450170030 |
| 2 | A key is crowded out of a quota of 128, as the API allows. The checker does not count a call that is still waiting. | 450162287, 450263447 |

**For 0.2.0, 10 of 100,000 fresh seeds failed.** Half were ordinary seeds, and an eighth from each other range. 41,500 ran at `b68aaba`, and 58,500 at `efbfd52`, which has one more change to the core.
Six missed a rekey while every site lost a machine, and were put down to [P8](../bugs/P8.md) without being traced: 950007374, 960005994, 960015557, 1100451627928, 2199983267703 and 3299494888498. The others are [S76](../bugs/S76.md), [W89](../bugs/W89.md), [T9](../bugs/T9.md) and [T10](../bugs/T10.md).
About as many seeds on the commits just before found [L82](../bugs/L82.md), [L86](../bugs/L86.md), [W84](../bugs/W84.md), [W85](../bugs/W85.md), [T7](../bugs/T7.md) and [T8](../bugs/T8.md).

The batches before `2a9f5a3` left these:

| Kind | Seeds | Cause |
|---|---|---|
| A missed rekey while every site loses a machine | 409623585 and 410226508 at `346ea1a` | Of 17, 14 had losses spread over 170 to 480 ms, so that one rekey could meet several takeovers. In two, the source refused at once because a relay had just taken over, and its links were 5 ms from being back. |
| A call takes over 200 ms across two machines | 405001544 at `c4fe99a`, 412600736 at `cda3fb4` | It waits for a recount and is sent to the other machine too. In the first, the node then changes roles as dead peers return. The second looks the same, but was not traced that far. |
| Two keys bound under one serial number | 411240609 at `cda3fb4` | An old disk, new witnesses and a destination that never got the first bind, within the 2.3 s of clock that a start uses. That is the stated limit. Only the second was issued. |
| A key expires 0.2 s early | 430112558 at `bccf5ce` | A copy loaded it before the original issued it, and the copy was left. |

**IDs out of order, with two copies of one machine** (310057055 at `4816927`, 401013102 at `fdec6aa`, 430002837 at `bccf5ce`). Every node is killed except a copy. The original restarts and issues under a new lease.
The operator then stops it, and sends its master to the copy, which is called before any packet has reached it since the kill. Its inputs are just those of a lone machine whose peers are all down,
and that machine must serve a pair that is all its own. Only a round trip to the witnesses in every reply could tell the two apart, and that would stop every node that is cut off.
A clock cannot order them either, since keys are numbered before they are asked for. Such a seed counts as failed.
In 430150820 at `bccf5ce` the earlier process wakes from a pause, and serves before it hears of its copy. [L15](../bugs/L15.md)'s fix has since added that round trip.
