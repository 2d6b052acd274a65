# The independent audit

This is a model's audit, not a person's. The model did not read `crates/`, and took no evidence from `drill`, `check` or
`simulate`. [`audit/README.md`](../../audit/README.md) lists each promise and how it is checked.

## The problem

The project's checker shares its types, its client and its authors' assumptions with the nodes. A mistake common to both
would pass. So a second client and checker were written in Python, from the brief and the documents alone.

## After the lost key and the collapse

These runs have the [next section's](#tidewater-on-separate-machines) hosts, faults, seeds and clients, and both plans: 1,116,000 rekeys each.

| | Run 7, `65ee9be` | Run 8, `bccf5ce` | Run 9, `d5e8c95` |
|---|---|---|---|
| In time | 1,037,281 | 974,522 | 924,944 |
| Misses | 4,492 | 5,221 | 4,778 |
| Lost, withheld, mismatched, reused, out of order, given to a wrong pair, or stopped | None | None | None |
| Broken | **17 `dropped-call`** | **68 `dropped-call`, 1 `repeat-without-doubt`, 1 `step-failed`** | **21 `dropped-call`** |
| Excuse: lost with both disks | 1,608 | 1,598 | 1,614 |
| Repeat of an unfinished key; of a finished one in doubt | 2,361; 109 | 2,765; 100 | 2,658; 115 |
| A node was down or cut off; just afterwards | 41,565; 22,392 | 42,288; 36,438 | 42,232; 38,123 |
| Shed | 2,226 | 2,124 | 2,465 |
| Late only by a stall, which proves nothing | 8,044 | 55,407 | 103,458 |

| Misses | Run 7 | Run 8 | Run 9 | Cause |
|---|---|---|---|---|
| Q. A saturated host does not recover | 0 | 0 | 0 | Not seen again. Handshakes now yield to calls. In run 9, the same fault cost 871 misses, and was over in 6 s. They are counted in I. |
| S. First and second machines are parted | 0 | 1 | 0 | No site was stranded. |
| **K. After every node restarts** | 2,069 | 781 | 344 | Handshakes and fresh link key, as before. Many more are put down to the recorder's stalls in runs 8 and 9. |
| **I. A second copy** | 1,213 | 1,416 | 1,893 | Worse: it was 243 to 383. After the lone node's copy ends, its pairs get `shortage` for 5 s with ample supply. Not traced. The count includes the two power cuts of eight whole sites that follow. |
| **R. Every active machine fails at once** | 810 | 1,815 | 1,541 | About 270, 600 and 510 each time. It was 630. |
| The network is split in half, and heals | 284 | 512 | 355 | Most come as it heals. |
| One host fails | 108 | 218 | 321 | |
| J. After `thaw --discard` | 7 | 465 | 301 | `shortage`, with no reserve |
| Others | 1 | 13 | 23 | In the first second |

**Runs 8 and 9 were much slower than run 7, on the same machines, and the cause was not found.** The p99 wait in the second plan rose from 0.1 s to about 3 s. The recorder stalled far more too, so 9% of run 9 says nothing
about the deadline, and its count of misses is too low. The virtual machines may have been slower, or slower nodes may have made the clients work harder. No older commit was run in between to tell.
Run 8's moves took up to 3.4 s each, so one fell after its goal had lost power, and was rightly refused: the `step-failed`.

| Finding | Evidence |
|---|---|
| **V. A new connection is closed with no answer** | Since fixed, as [P1](../bugs/P1.md). In the seconds after a restart, a host that was short of CPU closed a handshake that had waited 0.5 s. Callers saw that after 0.5 to 1.6 s. It was the price of mending Q. But the brief wants an explicit refusal, so the audit has no excuse for it. |
| **W. A key that was read through a standby is not finished** | [W4](../bugs/W4.md) has since fixed this kind; this run was not repeated. The slave sent its next request on that connection just after the standby was cut off from its partner. 12 s later it got a marked repeat, where the API promises 400. |
| The one lost key of run 5 | Replies to connections that the slave had closed counted as its moving on. `unread_replies` stages that in 70 s with a paused node. It fails on `1c5170d`, and holds after `6f125e7`. That this was run 5's cause is inferred. |

### On one machine

On `bccf5ce`, the 21 probes held, and nothing was broken in `smoke`, `smoke-standbys`, the three `feeds` plans or the three storms. The storms had no miss in 44,550 rekeys, and `feeds` its usual 200.

On `d5e8c95` the plans and storms did the same, but for one slow answer, and 20 probes held. **`overload` failed:** each class had 234 of its 300 calls refused. The queue may have passed all three limits at once, which the API allows. That was not traced.

On `d2f4c30`, builds stalled the storms for up to 3 s. They had 388 misses, and **one `lost`**. Its slave moved to its master's node at about the moment of issue. Then its former node lost both disks, and 1.6 s after that was back, so did
the master's. The threat model allows that loss, whether the key had two copies or one. The audit does not, since the two nodes were never down together.

`bulk_reserves` holds, but in a longer trial bulk drew a 600 s reserve down by 106 s, where the manual said 94.

### Checks that changed

| Check | Before | Now |
|---|---|---|
| Keys still lacking at the end | All `lost`, and collected by hand, off the record | A sweep asks for each, newest first. One that it gets is `withheld`, which fails the run too, and has no excuse. |
| A move that was refused | Taken as made, which gave 266 false findings for one pair in run 8 | Taken as not made. It still fails the run. |
| Unread replies, overload, caps, bulk's use of reserves, link key after old disks | Not checked | Probed |

## With no timer, and with voters at the relays

### Tidewater on separate machines

Plain clients played all 3,000 pairs from three 7-core machines. The first machines of 46 sites were packed on six 3-core hosts, their standbys on six more, and the relays and two lone sites on seven 2-core hosts.
So a host's loss is seven or eight takeovers on three cores. All were virtual machines, joined by tunnels. The hosts, faults and seeds were the same in each run. Run 6 began on a new network, so its first four faults struck only standbys.

| Plan | Faults |
|---|---|
| `machines-feeds` | At all 46 sites at once: three power cuts of one machine, one of them silent; two pauses; a split of first from second machines |
| `machines-standbys` | 7 power cuts of one host, 2 of both machines of eight sites, and 2 of all. Disks came back empty on one host, and old on one, on both and on all. 2 pauses, 3 partitions, 11 moves, 4 second copies and both kinds of `thaw`. |

| | Run 4, `174aca3` | Run 5, `4816927` | Run 6, `98dc2bc`, second plan only |
|---|---|---|---|
| Rekeys | 1,116,000 | 1,116,000 | 666,000 |
| In time | 981,731 | 975,155 | 570,377 |
| Misses | 7,115 | 30,798 | 2,345 |
| Broken | None | **2,597 `lost`, 438 `stopped`** | None |
| Excuse: lost with both disks | 1,581 | 1,596 | 1,607 |
| Repeat of an unfinished key; of a finished one in doubt | 2,891; 89 | 2,614; 98 | 1,562; 22 |
| During a move; a half-made move; a move closed a connection | 15; 0; 30 | 7; 0; 24 | 12; 0; 31 |
| No reply: machine down; dead connection; second copy | 32,205; 2,235; 310 | 31,590; 2,405; 587 | 27,546; 1,921; 47 |
| A node was down or cut off; just afterwards | 42,835; 40,963 | 42,187; 35,853 | 41,617; 30,733 |
| Shed | 2,762 | 2,792 | 2,521 |
| Late only by a stall, which proves nothing | 40,594 | 29,215 | 18,407 |

No key was mismatched, reused, out of order or given to a wrong pair. In runs 4 and 5, the trail had an entry for every key that either end got in `machines-feeds`, about 907,000.

| Misses | Run 4 | Run 5 | Run 6 | Cause |
|---|---|---|---|---|
| **Q. A saturated host does not recover** | 56 | 24,059 | 0 | Nothing was changed for it before run 6. See below. Run 5's count includes whatever the later faults cost. |
| K. After every node restarts | 2,821 | 3,469 | 1,567 | For 20 to 30 s the hosts stall under 12,000 handshakes, on fresh link key alone. The moves, and one host's power cut, fall in this time. |
| **R. Every active machine fails at once** | 1,905 | 1,907 | | About 630 each time, in the first 0.4 s or so. Seven or eight takeovers share three cores. Losing or pausing every standby cost none. |
| One host fails | 517 | 277 | 99 | As R: up to 85 each time. |
| J. After `thaw --discard` | 536 | In Q | 285 | `shortage` for 4 s, with no reserve |
| The network is split in half, and heals | 547 | In Q | 150 | Not traced. Most came as it healed. |
| I. A second copy | 383 | 327 | 243 | Mostly as the lone node's copy ends |
| **S. First and second machines are parted** | 315 | 759 | | Both reach the voters. One site stayed on its first machine while 45 went to their second, so its pairs got `peer_unreachable` for all 7 s. |
| Others | 35 | 0 | 1 | 34 as every paused machine woke, which is T |

**Q.** After eight sites restarted on both machines, their active machines were all on one host, and it stayed saturated until the load stopped. `s01` and `s05` refused most calls as `overloaded` for over 45 s.
The audit's slaves ask for each waiting key every 0.25 s, try the other machine after 50 ms, and close a connection that they give up on. So the backlog fed itself: new connections to those two nodes' active machines rose from
about 50 to 3,600 a second. The trail shows one node still serving calls 20 s after its follower had refused them. A client that backs off would be kinder, but the promise is that trouble ends with its cause.

The 2,597 `lost` keys were never answered but with 503. Four minutes later, 2,596 were collected and were right. **One got 400**, though none of its slave's 185 tries had got it. The trail has it delivered at least 20 times. Why it was
finished was not traced: no later key can have done it, so a reply that nobody read was probably taken as read.

**T. A machine that wakes.** On the same hosts, the active process of each of four busy sites was paused twice for 2 s. No takeover cost a miss. But on `f84aaab` other sites refused keys for that site for 140 ms as it woke: 93 misses.
On `4816927` there were none, though that run had 130 in its first two seconds, before any fault.

### The six lost keys

An earlier run, starved of CPU, [lost six keys](#on-one-busy-machine) that nothing allowed. Its record is gone, so it was staged again: 1,500 pairs, two nodes with standbys and the recorder, all on one core.

| Run | `7c3bf81` | `8fa9eea` |
|---|---|---|
| Starved, 90,000 rekeys | 22 lost | 0 |
| `smoke-standbys`, in which some slaves now retry 1 to 20 s after hanging up | 7 lost | 0 |

The cause was the 3 s timer. In all 22, the slave had hung up or timed out, and got its next answer over 3 s after it first asked. In five, it had asked again within 3 s, and the starved
node answered later. Both starved runs failed every check of time. On `8fa9eea`, 358 calls met a closed connection. Each had been dialled over 10 s before and never used, so the limit on a handshake is the likely cause.

### Storms on one busy machine

| Storms | Commit | Rekeys | Broken | Misses |
|---|---|---|---|---|
| 3 on four nodes, with moves, and both nodes' disks lost in quick succession | `8fa9eea` | 44,550 | 33 `lost`, 1 `repeat-without-doubt` | 12: 11 slow, and 1 of M's kind |
| The same three | `f84aaab`; `4816927`; `98dc2bc` | 44,550 each | 9 `lost`; 7 `lost`; 2 `lost` | None; none; 2 slow answers |
| 2 on six nodes with arbiters, each fault at up to six sites | `932c4fa` | 14,000 | None | 8, when six active machines stalled together |
| 1 with no arbiters | `932c4fa` | 7,000 | None | 129, when most first machines were down, which is a stated limit |

| Finding | Evidence |
|---|---|
| **O. Keys come back slowly to an empty disk** | The first was collected 0.1 to 0.7 s after the node's start or, in 12 of 27 cases, 1.5 to 1.8 s. The 33 keys were lost when the other node lost its disks 1.05 to 1.5 s after the first was back. The threat model allows that, and the old excuse hid it. Fixed in `0e755cf`. |
| **P. A repeat after a reply was read** | Both of a node's machines stalled for 1.1 s. The slave asked both, read one reply, and asked again on that connection. It got a marked repeat, not 400. Fixed in `6759632`. |
| **U. A key that was handed over is not restored** | `bbe31fd` restored such keys as bulk, which can get nothing for a long time. On `4816927`, `smoke` lost one whose slave had hung up, 11.5 s after its node came back on an old disk. The storms' later losses were all of this kind. `98dc2bc` sends the newest as normal traffic. Two were still lost, in one storm, where the master's node came back empty and the slave's lost its disks 1.1 s later. Keys that were never issued had gone ahead of them. Since `c4fe99a` they take turns, and that storm has lost none in three runs. |

### Checks that changed

| Check | Before | Now |
|---|---|---|
| `lost` | Allowed if a lost reply was not asked for again in 3 s | Never allowed for that |
| Both disks lost | Up to 10 s apart | Both nodes down at once |
| Doubt about a repeat | Any fault of either node between the two replies, or a reply that the slave gave up on | A restart of the slave's node, or its move, within 5 s of the key's finishing; or a disk from before then |
| A half-made move | Excused every application that ever moved | Only its own |
| `inexact-retry` | Within 3 s | At any time |
| A repeat with no sign that the first reply was read | Allowed for 3.5 s | Allowed until the slave has moved on, as the API now says. This one is looser. |

Two new checks were wrong at first. Doubt ended 5 s after a reply was read, though that does not finish a key with an `Idempotency-Key`. And `trail_doubt` wanted `verify` to say
which entry of an ID was lost, when it promises only the ID.

## Standbys, moves and second copies

These runs had plain clients only, with no `Idempotency-Key`, and a standby at 46 of Tidewater's 48 sites. The 106 processes were on twenty
4-core machines, placed so that none shared a machine with its partner or its witnesses. One more simulated the links, and four 8-core
machines played the 3,000 pairs. All were virtual machines on shared hosts, joined by tunnels.

| Run | Commit | Faults |
|---|---|---|
| 1, `machines-standbys` | `3d429b9` | 8 power cuts of one machine, one of both machines of six sites, and two of all. Disks came back empty on one machine, and old on one, on both and on all. 4 pauses, one of all; 5 partitions; 11 moves, 2 from a dead node; 4 second copies; `thaw` and `thaw --discard`. |
| 2, a storm | `3d429b9` | 3 splits that parted every site's two machines; 4 power cuts of all, with old disks on half and on all; 11 of one machine, many while its partner was away; overlapping pauses; an old disk inside a partition; 50 moves throughout, and no thaw |
| 3, `machines-standbys` | `1e7fc15` | Those of run 1, on other machines, and in 10 further seconds one split that parted every site's two machines |

| Run | Rekeys | In time | Excused | Shed | Late only by a stall | Misses | Broken safety promises | Waits in ms: p50 / p99 |
|---|---|---|---|---|---|---|---|---|
| 1 | 636,000 | 594,911 | 39,656 | 81 | 823 | 529 | None | 5.3 / 35 |
| 2 | 435,000 | 347,983 | 48,199 | 47 | 81 | 38,690 | None | 5.7 / 41 |
| 3 | 666,000 | 602,450 | 50,891 | 138 | 2,751 | 9,770 | None | 7.7 / 68 |

No key was mismatched, reused, out of order or given to a wrong pair. About 1,500 keys a run were lost, each when both of its nodes were given
disks from before it was issued. The waits include this Python client's own. An earlier run, on `693adfe`, ran no operator's step because of a
wrong path in the audit, and its record was deleted by mistake before it was checked.

**The deadline is not kept through every fault.**

| Finding | Run 1 | Run 2 | Run 3 | Cause |
|---|---|---|---|---|
| **G. Half of every site fails** | | 37,597 | 9,216 | Since mended by voting at the relays. When every site loses one machine at once, the network stops until they return, even if only standbys were lost. Nearly every machine waits and answers `catching_up`. By the documents, a claim needs the witnesses' votes, and a witness's vote waits for its own lost partner. `feeds` shows it on six nodes, where 401 of 960 rekeys were refused. Without standbys, the same first machines would have served. |
| **H. A copy that waits** | 79 | | 0 | Fixed. A second copy of one of two machines never became active, yet healthy nodes refused with `peer_unreachable` while it ran. `282b3a9` stopped peers from sending it the node's packets. |
| **I. A lone node's copy ends** | 340 | | 269 | The original refuses with `catching_up`, for a second in run 1 and about half that in run 3, and `shortage` follows for 2 s. A few of these misses came as the copy started. |
| **J. A takeover with no reserve** | 56 | 211 | 165 | After `thaw --discard`, or while reserves are frozen, a busy site's takeover costs up to 100 `shortage` refusals though supply is ample. Working pools die with the machine. Run 3's count has 58 of N's kind in it. |
| **K. Every node restarts** | 43 | 70 | 5 | `shortage` 2 to 5 s afterwards, on fresh link key alone. The recorder stalls then, as it remakes 12,000 connections, so those seconds are only partly audited. |
| **L. Both ends fail together** | 5 | 74 | In N | In run 1, served in 200 to 222 ms: a takeover of about 165 ms, and then the slave's own 50 ms of silence. In run 2, most were `peer_unreachable` between two sites that were taking over. |
| **M. During a move** | 3 | 4 | 4 | For some milliseconds both nodes answer 401. |
| **N. Slow takeovers** | | | 106 | Not traced. Takeovers that were in time in run 1 cost waits of up to 304 ms, and some `catching_up`. Every wait was about half as long again in run 3, so its machines may have been slower, but one run cannot tell that from a slower commit. |
| Others | 3 | 734 | 5 | In runs 1 and 3, refusals after 201 to 262 ms. In run 2, 622 were really cut off, for a second that the beacons did not date, and 112 followed overlapping pauses of a site's two machines. |

### On one busy machine

| Plan, on `3d429b9` unless named | Rekeys | Result |
|---|---|---|
| Two storms on four nodes: about 65 kills, pauses and partitions of one machine, and 40 moves, in each | 26,100 | Nothing broken. 308 misses, of which 275 were `shortage` with ample supply, in bursts. |
| Every disk old, and then a false `thaw` | 3,600 | Nothing seen. This uses link key twice, which no application can see. |
| Tidewater with standbys, from about `9a7706b`, at a load average of up to 290 on 32 cores | 390,000 | 786 takeovers, nearly all needless, and no key mismatched, reused or out of order. The median wait was 1.7 s, so the run failed every check of time. |
| `smoke`, `smoke-standbys` and the 12 probes on `1e7fc15`, and `smoke-standbys` on `0f368a0` | 10,440 | Nothing broken, and no miss |

In that starved run 42 keys were lost after the slave had given up on a reply. For 36, it did not ask again within 3 s. The other 6 count as `lost`:
the slave was refused with 503 within the 3 s, or a takeover should have restarted them, and it next asked 3 s or more later. The
recorder's stalls of several seconds leave open whose fault that is. No run on separate machines showed it.

### Checks that were reviewed

The nodes' authors had made four edits to the audit since `57f07a3`.

| Edit | Verdict | Now |
|---|---|---|
| A slave that hangs up no longer always has an `Idempotency-Key` | Stricter | Kept |
| A loss is no longer allowed for lack of that header | Stricter, but it ignored that the 3 s restart after a pause, restart or takeover | Allowed only if the node ran undisturbed for 3 s before it answered a retry |
| A marked repeat is allowed within 3.5 s on another connection | Too loose: a later request on the first connection is evidence | Not allowed once such a request has been answered. The mark must be on the later reply, and every repeat is checked, not only the first. |
| The quota is the pair's, and frees at once | Right, but it left no check of a master's total | `quota_in_all` is new |

The excuse for losing both disks is narrower too: it no longer covers a key issued after both nodes were back, or one that an old disk must hold.

Four checks were wrong at first for these new faults, and runs failed on them. Each has a planted defect that it must still catch.

| Check | Flagged | Correction |
|---|---|---|
| `dropped-call` | 194 in the storms and 2 in run 1. A move closes connections, at the old node and at the new. | A node may close a connection whose caller was not its own when it was dialled. |
| `unexplained-error` | One 401 in run 2, from the new node of a move that was made while every node was off, before `sync` had reached it | A half-made move goes on at the machines that it missed, until a command exits with 0. That record lacks the list, so this was checked against the command's output. |
| `issued-for-absent-node` | 3 keys in run 3, issued 0.3 s after the node's log says that it started, and 0.6 s before its beacon did | A kill ends when the logs say so. That also shortens excuses: runs 1 and 3 were checked again, and gained 18 and 5 misses. Run 2 was not. |
| `lost` | 31 more in the starved run | It took a 503 from the other machine, given before the slave gave up, for the retry, and let a takeover restart 3 s that had already run out. |

## Where the first findings stand

The rest of this page is about nodes without standbys. The audit ran on `5996cd2`, and once more on `67ac28d`, after [the fixes](../decisions/refusals-and-retries.md). The workloads, faults and
seeds were the same. On `67ac28d` no safety promise was broken, but the deadline was still missed 291 times in 2,616,000 rekeys.

| Finding | `5996cd2` | `67ac28d` | State |
|---|---|---|---|
| A. The wrong refusal when no path survives | 1,485 misses, 12 `stopped` | 0 | Fixed |
| B. A restart without witnesses | 560 | 232 | Fixed where only the source restarted. The rest is a stated limit. |
| C. Silent relays | 64 | 8 | Open, and rarer |
| D. A shielded key after a lost disk | 5 | 0 | Fixed |
| E. A retry does not survive a crash | 1 `lost` | 0 | Fixed |
| F. All nodes restart on one 8-core machine | 34 in `full`, 0 in `short` | 3 in `full`, 47 in `short` | Open. It is not seen on several machines. |

## Tidewater on several machines

Twelve 4-core machines had five nodes each, a thirteenth simulated the links, and four 8-core machines played the 3,000
pairs. They were virtual machines on shared hosts, about 2 ms apart through tunnels. Run 3 had the binary of `67ac28d`, and the
others that of `5996cd2`.

| Fault | In each 500 s run |
|---|---|
| Power cuts | 31: twenty of one machine, five of two, one of six, four of all twelve, and one of the link simulator. Some came 1 s after a restart. |
| Disks after a cut | Old three times, once on both machines of many pairs and once inside a partition; empty once |
| Pauses | 4, of 3 to 10 s: one machine twice, two, and all |
| Partitions | 5, two of them one-way. In four, a machine lost power on the smaller side or in one half. |
| Machines destroyed, and replaced 40 s later | 2 |

| Run | Rekeys | In time | Excused | Shed | Misses | Broken | Waits in ms: p50 / p99 / p99.9 |
|---|---|---|---|---|---|---|---|
| Trial: 110 s, with five faults | 330,000 | 298,133 | 31,771 | 3 | 93 | None | 3.4 / 7.8 / 18 |
| 1 | 1,500,000 | 1,342,930 | 154,102 | 107 | 2,861 | 10 `stopped` | 3.4 / 8.2 / 43 |
| 2: the same, with retransmissions recorded | 1,500,000 | 1,341,331 | 154,684 | 106 | 3,877 | 12 `stopped` | 3.4 / 9.4 / 142 |
| 3: the same, after the fixes | 1,500,000 | 1,344,174 | 153,918 | 1,668 | 240 | None | 3.7 / 9.1 / 15 |

No key was mismatched, reused, out of order or given to a wrong pair, and no running node hung. Some 200 keys in each
run were lost with both of their nodes' disks, and no others. In run 2, two more rekeys were late only by a stall.

### Before the fixes

No pair without an excuse was refused as `shortage` unless its supply was really short.

| Misses in run 2 | Cause |
|---|---|
| 1,485 | **A. The wrong refusal.** Both nodes were up and in touch, but a partition had left no key path, or no two for a shielded key. The reply was `peer_unreachable`, often after 192 ms. Only 57 such refusals said `shortage`. Every `stopped` is this. Pausing both relays of a four-node network shows it too. |
| 560 | **B. Witnesses.** A node that restarted inside a partition answered `catching_up` until it healed, even to its own side. 238 of these had a key path. It is a stated limit. |
| 64 | **C. Silent relays.** In the first seconds after a machine of relays went silent, a request that needed fresh key got `peer_unreachable` after 192 ms, though a path survived. Many were batches or shielded. One had no fault near it. |
| 5 | **D. A shielded key after a lost disk.** The first such request between two nodes got `peer_unreachable` after 191 ms, 10 to 51 s after one came back empty. Most first requests were served. Three of the five failed in run 1 too. SIGKILL on four nodes does not show it. |
| 984 | The client's kernel had to retransmit. In run 1, such bursts were slow from one recording machine and prompt from the other three. |
| 759 | The network was holding up traffic between one of the pair's machines and another, as it did some 90 times, unplanned. Whether another path could have served them is not known. |
| 20 | Late, and not traced. Most had one call of 200 to 210 ms, as a reply that is sent twice would. |

Of all `shortage` refusals, excused pairs' included, half took under 1 ms, but 1 in 100 took over 100 ms.

### After the fixes

**Nearly half of the fall in misses is the test network's doing.** It held up no traffic in run 3, and had caused 1,743 misses
in run 2, so the better p99.9 is not to the nodes' credit. How they now fare in such blips was not tested. One machine took 37.5 s
to replace, which put the last 80 s of faults 0.5 s late.

All 240 misses are the nodes' own. Each was a refusal within 200 ms, and no pair without an excuse was served late.

| Misses in run 3 | Cause |
|---|---|
| 232 | **B.** Both of the pair's nodes had restarted together inside a partition, and answered `catching_up` until it healed. The threat model states this limit, but the brief has no such exception: 179 were short of key and were due `shortage`, and 53 had a path that was not proven short. None counts as `stopped` only because each partition healed within 7 rekeys. |
| 5 | **C.** `shortage` after 191 to 196 ms, 0.1 to 1 s after relays next to one end went silent. A path survived, and the next request was served. |
| 1 | **C**, probably. `overloaded` after 194 ms, 0.2 s after a power cut took two of the destination's three neighbours. Neither end's machine stalled for as much as 0.1 s. |
| 2 | **C**, probably. `shortage` after 192 ms between two neighbours, 2.2 s into a one-way partition. Their link was up, and was the source's last. Why it gave no key was not traced. |

| Fix | Evidence |
|---|---|
| A | 1,513 requests with no path were shed as `shortage`. No pair without an excuse got `peer_unreachable`. On four nodes with both relays paused, all 38 refusals said `shortage`. |
| B | In two partitions, a restarted source was asked 779 times for a destination that had kept running. It served 516, refused the rest as `shortage`, and kept IDs in order. In run 2, 307 such requests got `catching_up`. |
| D | The five rekeys that failed in run 2 were served in 6 to 14 ms. |

A refusal is not always at once. Of the 1,675 `shortage` refusals of pairs without an excuse, half took under 2 ms, but 41 took
100 to 196 ms, in the first seconds of a fault. The checker allows them 200 ms.

### The recorder

An earlier recorder ran out of 8 GB with 1,200 pairs. The likely cause is asyncio, which gives each TLS connection 256 kB
that only a full garbage collection frees, and the recorder made none. With connections of its own it peaks at 323 MB for
750 pairs.

It also left 7 resets untraced. That record is gone, but these runs show the likely cause. Run 2 had 894 resets outside
a fault's grace, all on connections dialled before their node lost power. 192 were not the application's first call since,
because an application can hold several connections.

### Checks that changed

| Check | Before | Now |
|---|---|---|
| `dropped-call` | Any reset outside a fault's grace | Except on a connection dialled before its node was killed. Such a try cannot excuse a lost key. |
| Stalls | Any stall of any recorder set aside any slow or failed rekey | Only the pair's own stalls, only lateness, and only by their length |
| Shortage refusals | Always a miss, and never `stopped` | Shed if supply was really short. Otherwise a miss, which counts toward `stopped`. |
| `issued-for-absent-node` | None | New. It was wrong twice at first. In the trial it flagged 72 keys across a one-way partition, whose source still heard the other node. In run 2 it flagged 150, as a loss of 0.3 s was stretched to the length of another partition. Partitions now have a direction, and times for each pair of machines. |

The figures above are from checking the first three records again afterwards. Another model reviewed these changes, and
narrowed three of the excuses in `037e3a1`. The second run's report was the same under those.

## One quiet machine

Each had an 8-core virtual machine to itself. Their processors can differ by a factor of two.

| Plan | Commit | Rekeys | Broken | Excused | Late only by a stall | Misses |
|---|---|---|---|---|---|---|
| `full` | 5996cd2 | 720,000 | 1 `lost` | 37,176 | 5,812 | 41 |
| `full` | 67ac28d | 720,000 | None | 36,350 | 3,679 | 4 |
| `short` | 5996cd2 | 336,000 | None | 13,871 | 3,386 | 0 |
| `short` | 67ac28d | 336,000 | None | 14,855 | 8,569 | 47 |
| `cold` | 5996cd2 | 60,000 | None | 2,380 | 1 | 0 |
| `cold` | 67ac28d | 60,000 | None | 2,166 | 6 | 0 |

**E. A retry does not survive a crash.** In the first `full`, a slave hung up without reading its key, and its node was killed 13 ms
later. The retry had the same `Idempotency-Key`, and got 400 after 2.2 s. On four nodes this happened every time that
the slave's node alone was killed 0.6 or 1.6 s after the first try. The API's reference allowed it, but the threat model and the
protocol promised 3 s, and the brief says that an acknowledged key survives a crash. On `67ac28d`, all 20 retries on four nodes got
their key, with one node or both killed 0.005 to 1.6 s after the first try.

**F. All nodes restart on 8 cores.** In the first `full`, 34 of the misses came 2 to 5 s after every node had restarted twice, while 6,000 handshakes shared the 8 cores. In the
other 7, a running node took 201 to 208 ms to refuse an excused pair. The second `full` had 3 and 1 of these.

**`short` got worse.** Its 47 misses fell 4 to 6 s after every node restarted, while the recorder ran up to 0.9 s behind, and 40 had
the busiest node at one end. 26 were late, 18 were refused as `overloaded`, 2 as `shortage` though supply was ample, and 1 as
`peer_unreachable`. The slowest refusal took 0.8 s. A slower machine could explain it. So could the nodes, which now dial every other node
on starting, and sync after a `dec_keys` that has an `Idempotency-Key`. One run cannot tell these apart.

To tell them apart, `short` then ran four times on each commit, side by side on four sets of 8 cores of one machine. The verdict above stands.
After the restart of every node, `67ac28d` had no miss and `5996cd2` had one, so the 47 were probably the machine's. At time 0 they had
0 to 2 and 0 to 472. The recorder stalled in all eight, which set aside 11,500 to 14,000 rekeys a run against 10,100 to 13,400, and
each had 7 to 19 slow answers to excused pairs.

`probe` ran four times on `5996cd2`, as it grew from 8 probes to 11, and once on `67ac28d`. Every promise held, and every sabotage was noticed.

## One busy machine

These earlier runs had the earlier recorder and checks. All were on real processes with real syncs, on a 32-core virtual machine that other work kept at a load average of
20 to 110. Every run is listed, apart from trials of `smoke` and of `record`.

| Plan | Commit | Faults | Rekeys | Broken safety promises | Excused | During a stall | Misses |
|---|---|---|---|---|---|---|---|
| `short` | 918a203 | 15 | 336,000 | 0 | 15,790 | 16,196 | 33 |
| `short` | 460f6e6 | 15 | 336,000 | 0 | 15,275 | 12,649 | 0 |
| `short` | dd98e5c | 15 | 336,000 | 0 | 13,746 | 9,010 | 0 |
| `full` | 3a3772f | 20 | 720,000 | 0 | 42,350 | 40,574 | 2 |
| `cold` | 460f6e6 | 3 | 60,000 | 0 | 3,103 | 16 | 8 |
| `cold` | dd98e5c | 3 | 60,000 | 0 | 1,812 | 1 | 0 |
| 6 storms on four nodes | 3a3772f | 228 | 99,000 | 0 | 33,614 | 1 | 165 |
| 6 storms, with links ten times as fast | d61ffed | 248 | 99,000 | 0 | 24,115 | 0 | 73 |
| Four nodes, demand 1.7 times supply | d61ffed | 0 | 12,000 | 0 | 0 | 0 | 4,542 |
| Four nodes, all restored from old disks | 460f6e6 | 2 | 1,000 | 0 | 10 | 0 | 0 |

A storm was a one-off plan with a random kill, lost disk, pause or partition about every 3 s, some 0.15 s apart. The
last row is outside the threat model, and was meant to make the audit fail on a real cluster. It did not, so the
evidence that the checks can fail is the 26 defects planted in each record, all of which were caught.

No key was mismatched, reused, out of order, given to a wrong pair or found in a file, and no running node hung.

### Findings

| Finding | Evidence | State |
|---|---|---|
| A cold pair of nodes whose first request meets a stall can be refused as `peer_unreachable` for up to 10 s, with both nodes up | 6 pairs of nodes in the first `short`, with no fault. `cold` provoked it for 2, until 7 s after the fault. | Fixed in fba3faf. One run of `cold`, unchanged, then had no miss. |
| A stalled relay can be reported as `peer_unreachable`, though the peer answers | 48 refusals in two storms, each while one of the two relays was paused or cut off. The other supplies less than demand, so `shortage` was probably due. | A is fixed, and C is rarer |
| A node that restarts without its witnesses serves nothing, even to a peer that it can reach | 71 `catching_up` refusals in one storm | Narrowed: see B |
| An acknowledged key is lost if its reply is written and not read, and no retry gets through in 3 s | 1 key in `full`: the slave hung up, and then every node was killed twice | A stated limit |
| Acknowledged keys are lost with both nodes' disks | 15 in each `short`, 5 in `full`, 687 in the storms | A stated limit |

The other misses were 3 late rekeys, and shortage refusals. In the overloaded run, the slowest refusal took 5.3 ms. In
the storms, those that were traced fell while one of the two relays was down or just back, which leaves less than demand on the
slow links and no second path for a shielded key.

The excuse for losing both disks allows 10 s between the two losses, which could hide a slow recovery. The losses in the
first `short`, in `full` and in the faster storms were traced. In each, the second disk went within 0.5 s of the first
node's return, or sooner.

**The deadline was only partly audited.** In the last `short`, every rekey without an excuse was served within 200 ms,
except in the 4 s after the excuse for killing every node ran out. The recorder was then stalling for up to 0.7 s as it
remade its connections, so those 9,010 say nothing of the nodes.

## A newcomer's run

The README and the guides were followed from a fresh clone at 6668b7c. The demo passed in 82 s. These were mended:

- Two guides enrolled the same name, so the second failed.
- The audit query used an ID that no reader has, and printed nothing.
- `admin replace` raises `rolled-back`, which the guide put down to a restored snapshot.
- The README's first network put a CA key where `git add` would take it.

`keybraid check` also said `NO eavesdropping alarm` of a history, which cannot show alarms. These were not run:
`cargo test`, `drill crashes`, `bench`, the large searches, the fuzzers, the load plot, `maintenance.sh`, `promtool`, and
installing the package, which was built.

A second newcomer, also a model, cloned `63b70b6` and ran the README, all eleven guides, the tests, the fuzz targets, `promtool`,
`maintenance.sh` and `cargo install --git`. It built the package, and did not start the systemd units. These were mended:

- Giving a network file for a scenario, or the reverse, did not say so, and several `admin` options had no help.
- The package's guides had broken links, and lacked the alert rules.
- `status` just after a cut shows no alarm, since `no-key` takes 7 to 17 s on a new network. The guides did not say so.
- `status` ended with "No alarms." when no node had answered.
- `cargo install cargo-fuzz` needs `--locked`.

Its demos missed rekeys, because builds were filling the machine's cores. The README now asks for a quiet one.

A third walk cloned `86f4708`, and ran what the others had left: the package's installation, removal and purge, HAProxy through a pause and a kill, and stunnel. On seven quiet cores, `65ee9be` passed the demo in 83 s, both drills
and the search. The systemd units were still not started.

- stunnel refused the node unless `checkHost` was changed too, and `cargo install` gives no `keybraidd`. Both guides were mended.
- The load generator's own wrong-pair calls turned the dashboard red, with 48 applications "refused with 401". Mended.
- The guide's overload `bench` exited with 1. `reconnect` had 10 violations, and `overload` refused 42 critical rekeys.
- `status` says "No alarms." just above the advice for `no-cover`, and reports a broken pipe as an error. `plan --dir` counts retired nodes.
