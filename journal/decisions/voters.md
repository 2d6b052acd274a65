# Who votes

## The problem

A witness's vote passed through its own fence, so nodes that all lost a machine together waited for one another. On 108 separate machines,
cutting the power of the 48 first machines cost 80,889 of 390,000 rekeys. Four idle standbys were enough to stop four sites.

## What was built

1. A node with a standby gets the five nearest witnesses that have none. A node with no links counts, as an arbiter.
2. A witness's first machine votes for itself, with no fence.
3. A list is closed before it is left: [the steps](../../docs/takeover.md#changing-the-list).

One list serves for notes and for votes. Keeping near neighbours for the notes would avoid most of the price below. But they all restart when
every first machine fails, and could then vouch for nobody, so stored key would freeze.

The fenced vote stays, for a site that has a machine of the first release. Each attempt to do without it left the two machines asking different
processes of one witness. So does that release's name for a list, a second hash: the other is in every stored lineage, and changing it would freeze key.

The list in force is on the disk, and not in the settings. With `former_witnesses` in the settings, a restarted machine could not have known whether it had
closed them, and a hand edit would have skipped the step. `Close` needs no flag at the voter, since both machines stop clearing the list first.
Review and the model then found two holes: the follower can win just before `Close` lands, and a machine can clear a list that its disk does not name yet.

## Placements

Only *near* (`7c3bf81`) and *five* were ever on main. The others cut the five to three, and *3 + 2* adds the two nearest nodes of any kind.
All ran with first machines voting. These are missed rekeys in `simulate --standbys --load 0.6`, at `1f8c134`:

| Tidewater, of 333,000 | Near | Five | Three | 3 + 2 |
|---|---|---|---|---|
| Six times: a relay, and then every active machine | 54,017 | 0 | 0 | 9,081 |
| Six times: three relays for 20 s | 0 | 0 | 0 | 0 |
| Six partitions of 6 to 30 nodes for 20 s | 97 | 150 | 146 | 122 |
| The same, with an active machine killed inside each | 274 | 483 | 310 | 184 |

| `cities`, 1,000 nodes and 5,000 pairs, of 89,820 | Near | Five | Three | 3 + 2 |
|---|---|---|---|---|
| A relay, and then every active machine | 14,972, on an earlier build | 0 | Did not finish | 255 |
| A tenth of the relays for 20 s | 0 | 0 | 0 | 0 |
| A partition of 25 nodes, with an active machine killed inside | 0 | 0 | 0 | 0 |

Those are few draws. This is the share of sites that could not take over, in percent, over 400 draws of the majority rule alone. Each cell has Tidewater, then `cities`:

| Lost | Near | Five | Three | 3 + 2 |
|---|---|---|---|---|
| Every first machine | 98, 94 | 0, 0 | 0, 0 | 0, 0 |
| And a twelfth of the relays | 98, 96 | 0, 0.5 | 0, 2.0 | 25, 23 |
| And a sixth | 99, 97 | 0, 3.4 | 5.0, 7.5 | 47, 42 |
| A sixth of the relays alone | 0, 0 | 0, 3.1 | 4.1, 7.1 | 0, 0.4 |
| A quarter | 0, 0.1 | 4.8, 10 | 13, 15 | 0.5, 1.5 |
| Inside a partition of 12 nodes | 44, 21 | 86, 65 | 65, 50 | 55, 36 |

Five was kept. It is the worst in a small partition, where a site can no longer take over, but that takes a second fault and costs hundreds of rekeys. With 3 + 2, one relay that is
down when a feed fails stops a quarter of the sites.

At 1,000 nodes, five at first missed 1,030 with a tenth of the relays lost. That was a bug, and not the price: each machine's last answers ran out at its own time, so the
active one gave way to a partner that was no better off, and that had no witnesses to start with.

## A machine at every site

Each run has six rounds, 7 or 12 s apart: every standby, every active machine and either, killed and paused. Shapes have 60 nodes, a supply of 1.28 and two seeds,
and three arbiters if they have no relays. At `1f8c134`, Tidewater and every shape but the plain ring missed nothing, with a longest wait of 180 ms. The ring missed 458 and 131 at a supply of 2. In the second run that was
the last round, with its links drained. It misses thousands at 1.28 with no fault.

The vote was the smaller part. These each cost a few rekeys until they were mended:

| Cause | Cost |
|---|---|
| A successor's first packets come ahead of its announcement, and were answered to the machine that it replaced | A link down for 300 ms |
| Bookings died with a neighbour's session, and their sources took it for silent | 1 s |
| A node that had just started sent a far shipment unbooked, over links that were not back | 90 ms |
| An idle active machine missed its follower only when it first needed it, one hop after another | 100 ms a hop |

## Isolations that spread

`simulate --spread-ms 1000`, with each of Tidewater's active machines isolated in turn, missed 738 of 585,000. The machine went on serving the peers that it had left,
and could win the vote just before it lost the rest. It now misses none, with a longest wait of 121 ms.

| Way | Why not |
|---|---|
| Send through the partner | It does nothing once the partner has gone too, which is when the wrong machine wins |
| Have the voters confirm a lone machine's replies | The partner would still be behind, and would start as an old disk |
| Hand over when any peer is silent | A dead peer, or one lost segment, would cause a takeover at every site that deals with it |
| **Both machines ping, and compare** | Chosen. With 5% of packets lost and a dead relay, a minute has no handover. |

If the partner is the first peer to go, the two cases cannot be told apart, and the wrong machine can win.

## On separate machines

108 one-core EPYC machines, 2 ms apart through a tunnel that uses the same core, at Tidewater's load from three 2-core generators. The median wait with no fault was 9 ms. No run gave a wrong key or ID, or left key frozen.

| Fault | Missed at `3823516`, in one third of the pairs | Missed at `513d9ee`, in all | Longest wait, ms |
|---|---|---|---|
| Power cut of every standby | | 0 | 126 |
| Of every second machine, some of them active | 47 | 94 | 441 |
| Of every first machine, all active | 1,740 | 5,638, with 156 calls unanswered for 1 s | 2,153 |
| Their return | 871 | 2,969 | 967 |
| Pause of every second machine, and its end | 552 | 1,062 | 559 |
| 11 single pauses | | 519 | 716 |
| 11 single power cuts | | 44 | 461 |
| 8 isolations, each spreading for over a second | | 524 | 425 |
| 4 handovers at busy sites | | 30 | 247 |

So **the target of no miss is not met there**. Seventeen of the 30 single faults cost nothing. Behind HAProxy, service resumed within 694 ms, but for 1,051 ms after the pause of s15.

- **The first run's pings made it worse.** A machine that had just taken over was slow, so its peers took it for cut off. It also dialled every other standby.
- **Spare connections had died unnoticed,** in the earlier power cuts of the standbys. The next takeover then began with every application's handshake, and the generators ran out of CPU.
  That accounts for the pause of s15 and the isolation of s06, 926 of the single faults' 1,087 misses.
  The client now opens them again. With s15's two machines on hosts of their own and only its 520 pairs, two pauses cost 1,081 rekeys before, and 122 after.
  Of those, 59 were refused when the paused machine woke and told its peers that it was busy, which it no longer does.
- **A takeover at s15 sends and receives about 1,600 packets,** to reopen 80 sessions and ship their keys again. That is 45 ms of CPU on loopback, with no hot spot, and several times as much through the tunnel.
  Reopening idle stocks later was not tried.

A last run, at `cde936c`, put the first machines on four 8-core hosts and the standbys on five. It asked for 510,000 rekeys and broke no promise.

| Fault | Missed | Longest wait, ms |
|---|---|---|
| Two pauses of s15's active machine, and its waking | 0 | 164 |
| Power cut of every standby, and their return | 0 | 136 |
| Power cut of every first machine, all active | 186 | 424 |

With one core for each of s15's machines, two pauses cost 309 and 242 rekeys at `9ad37e4`, against the 122 above. Most are late just after the paused machine wakes,
probably because it passes three seconds of stale calls to its partner. Dropping those calls was not tried.

## Upgrading

Each run sets a network up with `7c3bf81`, restarts its machines one at a time on the new release under load, and then changes the lists.
No run broke a promise, and every site moved to its new voters. **None was free of misses.**

| Network | Machines | Commit | Missed |
|---|---|---|---|
| Tidewater | 108 processes on 8 cores | `bd0e6cc` | 214 of 828,000 |
| Tidewater | 108 one-core hosts | `513d9ee` | 1,186 of 750,000 |
| Tidewater | 108 processes on 8 cores | `cde936c` | 7 of 1,041,000, and 274 more when every first machine was then killed |
| A mesh of 15, standbys first | 27 processes on 2 cores | `ed7e9f0` | 108 of 141,000 |
| The mesh, first machines first | The same | `ed7e9f0` | 29 of 141,000 |
| A grid of 15 with no relays, in a random order | 30 processes on 2 cores | `ed7e9f0` | 8 of 153,000 |
| The grid, first machines first | The same | `ed7e9f0` | 144 of 153,000 |

Most were late rekeys during a handover, which takes 200 to 350 ms at a busy site on one core. About 90 of the 1,186 came from 25 needless handovers when the lists changed, which `1f8c134` mended.

## What a standby costs

In `simulate` at `1f8c134`, with 6.9 million rekeys in a run:

| Load | Share of the bound, without and with | Missed | 99.9th percentile, ms |
|---|---|---|---|
| 1.27 | 97.5%, 97.5% | 0, 0 | 1.00, 0.40 |
| 1.275 | 97.9%, 97.9% | 0, 0 | 3.82, 4.43 |
| 1.28 | 97.7%, 97.8% | 29,631, 28,682 | |

As processes on 8 cores, in `drill steady`, with nothing missed:

| Run | Cores for the nodes | Median, ms | 99.9th percentile, ms |
|---|---|---|---|
| 120 s without standbys, at `cde936c` | 1.36 | 1.41 | 2.88 |
| 120 s with them | 2.35 | 1.71 | 3.71 |
| An hour with them, at `83e66ce`: no takeover in 10.8 million rekeys | 2.71 | 1.79 | 6.23 |

`drill takeovers --standbys` at `cde936c` missed none of 492,000, with a longest wait of 83 ms.
