# Where a takeover's time and key go

## The problem

With a machine lost at every site, 1 in 54 of the fault search's drills missed a rekey, and the check passed only because it looked away for a second.
A change of role cost 0.81 or 0.46 Mbit of link key. On separate machines, power cuts and pauses cost hundreds of rekeys.

## The time

This is a pause of s15's active machine, traced at its standby on one core, at `9cf0ecc`. A call with no fault took 3.5 ms there.

| Step | ms |
|---|---|
| Noticing the silence | 70, from 100 |
| The vote, and starting the node | 5 |
| Opening 80 sessions, and comparing ledgers | 25 |
| The lease, and pad from the reserves: two rounds of witnesses | 15 |
| Booking, shipping and binding | 20 |
| The slave's call, if its own machine has gone too | 20 to wait, from 50 |

The longest wait went from 182 ms to 139, 140 and 152. With 48 takeovers at once a profile is flat: 1 to 2 s of CPU in all, 42% of it in the kernel, and no function over 6%.

| Change | Drills that miss |
|---|---|
| At `1c5170d` | 22 of 1,186 |
| A standby that takes over trusts the records in its memory. Nodes that changed machines together with their witnesses had frozen their reserves, and waited 150 ms for a lease. | 10 of 1,186 |
| A site with calls beats every 20 ms, and its standby waits 50 ms past a beat. Slaves ask the other machine after 20 ms. | 3 of 1,186 |
| A commit that the standby has not stored in 10 ms asks for a sign of life, and does not wait out a slow disk's 100 ms | 5 of 3,871 |
| Not kept: an idle site also beats faster once a neighbour misses its partner | 6 of 3,871 |
| The wait for a second path ends when the request has 80 ms left, and no longer begins anew after a takeover | 3 of 5,822 |
| Other seeds, with a standby that votes before it agrees with a restarted partner | 5 of 3,836 |

Two more causes came from other seeds. A source refused at once while a relay's links were reopening. And a standby took its partner's last pings, to peers that were
losing power too, for a sign of life, and yielded for up to 180 ms. At `47e66a6`, 5 of 5,822 drills miss.

Most that remain lose their machines over half a second, and one rekey meets three or more losses in turn. Each costs 50 to 95 ms, and no timer that a
real machine can keep would fit them all. The check now excuses none of them.

A standby's word rests on the vote, so it is as good as that of a process that was paused: see [the threat model](../../docs/threat-model.md#disks). It is not taken after an operator's
`take-over`, or an agreement with a partner that restarted, since that one may have served alone and then been restored. A review found that half of an even number of witnesses is too few to ask.

### Options that were not built

| Option | Why not |
|---|---|
| Take over sooner only when a call waits | The standby cannot tell a call that has waited from one that came to it first, so a 40 ms stall would cause a takeover |
| Beat every 200 ms when idle | Idle relays and witnesses are on the paths of the rekeys that still miss |
| Keep a crashed source's unissued keys, from the audit entries that the standby confirms | It would save 0.32 Mbit and most of the work. But two winners of one vote would then issue a key twice. |

### Waking

The end of a pause cost more than its start. Every caller had redialled after 1 s, so 6,000 handshakes met the waking machines. They passed their stale calls on, and were
dropped in mid-copy for being slow. With redials spread and the copy left to finish, the longest waits on two wakings went from 163 and 270 ms to 92 and 113.
A load generator on one thread made the same wakings miss 1,800 and 2,992, by its own handshakes.

### A split between first and second machines

Each site chose its side by a race. Now the machine that misses more of the other sites yields longer. A plain majority would be least stable at an even split, which is
the likeliest mix, so the threshold is at a quarter. Sites can still disagree near it, or if they know few others.

## The key

| Mbit for each change, on Tidewater | Crash | Handover |
|---|---|---|
| Unissued keys | 0.33 | 0.01 |
| Links' working pools | 0.25 | 0.25 |
| Longer paths for the keys that were served | 0.22 | 0.20 |
| The same, once a link's follower tells a new leader its period and usual level | 0.02 | 0.01 |

A new leader guessed that its devices work in bursts of 20 s, so its links carried a third less for 8 s. It also took one moment's level for the usual one, so they then carried half as much again.
Three guesses were wrong first: that routing was only evening out the lost pools, that the first reading was of a locked reserve, and that keeping the figures at the end that stays up would do.
Pools of 0.6 s in place of 1 gave 0.74 and 0.37, and were not needed.

## The plain ring

Its misses are a shortage. Every key's second lane crosses the rest of the ring, which at a supply of 2 is about 1.9 of a thin link's 2.5 kB/s, and the bound leaves that out. With no fault it refuses
57 rekeys in 73 s. Six rounds of losses then cost it 654 and 1,569. At a supply of 3 or 4 they cost none.

## On separate machines

These ran at `bccf5ce` on 108 one-core EPYC machines, whose tunnels use the same core, with Tidewater's load from two 8-core generators. The median wait was 9 ms, and no promise was broken in 930,000 rekeys.
A wait of about 450 ms is a refusal, after which the client gave the dead machine 200 ms more.

| Fault | Missed | Longest wait, ms | Missed at `513d9ee` |
|---|---|---|---|
| Power cut of every first machine, all active | 555; 288 in a run at `47e66a6` | 442 | 5,638 |
| Their return | 0 | 90 | 2,969 |
| Power cut of every standby, and their return | 0 | 130 | 0 |
| Pause of every active machine, and its end | 204 | 489 | |
| Power cut of every second machine, about ten of them active | 19 | 432 | |
| First machines parted from second ones | 0 | 148 | |
| 30 single faults at the ten busiest sites | 135, from 11 of them | 514 | 1,087 |

| Single fault | Longest wait after each, ms |
|---|---|
| Pause | 205, 173, under 200, 102, 514, 106, 123, 489, 180, 152 |
| Power cut | 219, 141, 118, 252, 106, 240, under 200, 151, 148, under 200 |
| Isolation | 452, 466, 447, 184, 461, 194, under 200, 194, 450, 184 |

So **no miss is still not met there**. A busy site's takeover needs about 60 ms of its one core and its round trips, and several times that when every site does it at once.

- **Behind HAProxy** the longest waits after six faults were 408 to 937 ms. But after three pauses, rekeys went on failing for 1.2 to 2.0 s, as the successor closed connections. It was probably turning away
  handshakes that had queued for 500 ms. No healthy machine was marked down.
- **Upgrading from `7c3bf81`,** one machine every 1.25 s at `d2f4c30`, missed 921 of 495,000, mostly at handovers of busy sites. With the machines on two 8-core hosts it missed 86, at `c044177`. Every site moved to its new voters.

## What the shorter timers cost

An hour of `drill steady --standbys` at `c044177` had no takeover and no miss, with a longest wait of 39 ms. But where all 108 machines share cores that are nearly full, one takeover's burst can now set off others.

| `drill takeovers --standbys` on 8 cores | Missed of 492,000 | Needless takeovers |
|---|---|---|
| A slow virtual machine, `1c5170d` | 34 | 0 |
| The same, `bccf5ce` | 9,698, and 69 calls unanswered for 1 s | 8 |
| The same, `bccf5ce` with the old timers | 28 | 0 |
| Another virtual machine, `bccf5ce` | 400 | 0 |
| Eight cores of a larger machine, `bccf5ce` | 0 | 0 |

Each is one run, but they point at the timers. Which of the two matters, the standby's 70 ms or the active machine's 48, was not separated. A shorter drill on a busy machine once had 13 needless takeovers.
`drill crashes --standbys` missed none at `bccf5ce`. At `d2f4c30`, on the slow machine, it missed 5,981 in one stall, as files were being copied there.

The shorter timers stay for now. A deployed node has a machine to itself, where they help, and the fault search's drill fails far more often without them. Giving `--crowded` nodes the old ones is the next thing to try.
