# Separate machines

Every run here used AMD EPYC virtual machines with ext4 disks, real syncs and mutual TLS. Their hosts are shared, so
speeds vary from machine to machine and from minute to minute, and their network is a tunnel that uses their cores.
Nodes came from `keybraid bundle`, load from `keybraid load` on machines of its own, and verdicts from `keybraid check`
over all the histories, with the faults listed as they happened. A history shows what applications got. It does not
show pad or paths, which only `simulate` and `drill` check. Waits are in ms, as p50 / p99 / p99.9 / longest.

## Power cuts

`generate mesh --nodes 12 --pairs 1200 --supply 2 --duration-s 420 --head-start-s 20`, with one node on each of twelve
1-core machines and the link simulator on a thirteenth. A cut kills a machine's processes without closing their
connections, and drops its unsynced writes. The node starts again 1 to 2 s later.

| Fault | In each run |
|---|---|
| Cuts of nodes | 72: single nodes, both ends of a pair at once, six at once, all twelve three times, and one node twice in 2 s |
| Cuts of the link simulator | 1 |
| Partitions | 3, one of them one-way, with cuts inside each |
| Machines destroyed, and replaced some 45 s later with an empty disk | 2 |
| Disks | Limited to 1,500 operations a second for the second half |

| Run | Commit | Violations | Missed, of 414,097 | Causes |
|---|---|---|---|---|
| 1 | `b3339ce` | 0 | 6,702 | A, B, C. The schedule slipped, so only 55 cuts and 2 partitions fell under load. |
| 2 | `640f53b` | 2 `never-collected` | 792 | C, D. The nodes started only 3 s before the load, so 271 first rekeys were late. |
| 3 | `78963a3` with the dropped change below | 0 | 572 | C, E |

- **A.** After a machine was replaced, the generator's dials sat in the kernel's backoff for another 27 s, while other
  nodes reached it within a second. The client now gives up a dial after 3 s.
- **B.** After all twelve restarted, one generator thread took over 2 s for 2,400 handshakes. Later runs gave it four.
- **C.** A partition left some nodes without half of their witnesses, so they refused pairs on their own side. This is
  the stated limit of the witness rule, and the checker counts it as missed.
- **D.** A node took two `dec_keys` calls and lost power before replying. Nothing was ever sent on those connections
  again, so the generator waited to the end. The node still held both keys, and handed them to `curl` afterwards. The
  client now probes a connection after 10 s of silence.
- **E.** Five masters at the node that was cut twice failed 18 rekeys. Their connections were reset only by that
  probe, so they had probably been in mid-handshake.

`load` is not told of the faults, so its own report calls every unanswered call a hang. In run 3 all but 17 of these
involved a machine that was down, and those 17 are E.

During runs 2 and 3 the same machines held a second network, for the independent client in `audit/`. It ran out of its
8 GB with 1,200 pairs, and finished run 3 with 293. In 123,060 rekeys its only finding was 263 `dropped-call`s. Of the
344 resets outside a fault's grace, 337 were an application's first call since its node lost power, which that client
does not repeat on a new connection. The other 7 were not traced.

## Tidewater on 60 machines

`steady`, with one node on each of sixty 1-core machines, each link simulated at its first end, and three 2-core
generators. The median round trip was 1.3 to 1.7 ms, and the least about 1 ms. A relay lost power twice for 30 s, once
with all its packets dropped, so that no peer got a reset.

| Commit | Relay | Served in time | Waits |
|---|---|---|---|
| `640f53b` | r09, which turned out to be only the fourth busiest | 900,000 of 900,000 | 3.9 / 8.5 / 18 / 95 |
| `78963a3` | r05, the busiest | 900,000 of 900,000 | 3.9 / 8.5 / 21 / 141 |
| `67ac28d` | r05 | 900,000 of 900,000 | 3.1 / 6.1 / 8.7 / 19 |

The last run had no violation. From 20 to 50 s its median node used 0.013 cores and 25 MB, and sent 6.4 kB/s of control
traffic. The largest figures were 0.071 cores, 39 MB and 26 kB/s.

## 1,000 nodes

`generate cities --nodes 1000 --faults cut,kill,isolate` has 20 cities on a ring of relay chains, 2,200 links of 2.7 to
37 kbit/s, 50,000 pairs and a supply of 1.28. A hundred cold pairs, 36 to over 100 hops apart, start at 60 s. In 600 s
a chain is cut, four busy relays are killed and a city is isolated, each for 84 s.

In `simulate`, just before `48f2f7c` and with `2b0a8af`, it had no miss and no violation: 29,994,000 rekeys, of which 1,230 were excused, and a longest wait of
60 ms. That took 23 minutes of one core, and over 10 GB.

As real processes, each city had a 6-core machine and a 2-core generator, and the chains shared four 4-core machines.
The four regions were 20 ms apart (20.9 ms measured), and machines within one 2.3 ms. No run had a violation, or a miss
during any of the three faults.

| Run | Commit | Missed, of 29,994,000 | Waits | Cause |
|---|---|---|---|---|
| 1 | `5807f38` | 98 | 3.7 / 8.4 / 22 / 212 | First rekeys of far pairs |
| 2 | `48f2f7c` with `2b0a8af` | 158 | 3.7 / 8.2 / 22 / 269 | Every node of one machine stalled together for 0.27 s. Its host had just been taking up to 0.4 cores from it. |
| 3 | `640f53b` | 3 | 3.7 / 10 / 23 / 206 | First rekeys of three far pairs at time 0 |
| 4 | `78963a3` with the dropped change below | 0 | 3.8 / 11 / 25 / 191 | |
| 5 | `67ac28d` | 4 | 3.0 / 6.4 / 22 / 149 | Second rekeys between three far pairs of nodes, refused at the 190 ms deadline |

A far pair's second lane can run most of the way round the ring. In run 1 its first shipment crossed that twice, to
reserve and then to deliver, before three more round trips for the session and the bind. The simulator's delays are
shorter, and hid this. Since `2b0a8af` that shipment does not reserve, and the hundred cold pairs wait 77 to 149 ms.

Three pairs between cities that start at time 0 still take 160 to 191 ms for their first key at best, so a run can go
either way. The cause was not found. Run 4 also let a stock that has a session but no key skip reserving, over thinner pools.
That changed none of the three waits, and was dropped.

### Run 5

It excused 1,231 refusals while the city was isolated. The hundred cold pairs waited 71 to 137 ms for their first key.
The waits leave out refusals, and so the four misses, which fell due between 1.2 and 1.5 s and took 192 to 193 ms.
Three were refused as `shortage`, and one as `overloaded`. The same pairs' first rekeys took 2 to 44 ms, and every later
one that was not excused was served.

| From, to | Pairs | Missed | Shortest path, hops | Shortest that shares no link with it | Keys in stock at -15 s, -1 s |
|---|---|---|---|---|---|
| s0369, s0328 | 1 | 1 | 19 | 183 | 0, 1 |
| s0533, s0640 | 2 | 1 | 35 | 202 | 0, 2 |
| s0733, s0549 | 2 | 2 | 47 | 154 | 0, 2 |

Fourteen pairs of nodes in different cities start at time 0. Only these three have a second path that goes round the
ring, through three or four changes of region. The others' second paths have 33 to 54 hops within one region, and none of
them waited over 49 ms in the first 30 s.

The `status` calls had earned each pair one key, which served its first rekey and opened the stock's session. The second
rekey found no key. The lanes themselves were not recorded, so the rest is inferred from the code:

- A stock with a session reserves before it ships. So the second lane crosses the ring twice before the bind, as in run 1.
  Against this, run 4's change should have saved one crossing, and did not shorten the waits.
- More keys are shipped on a hint only over links that hold 10 s of key. The thinnest on these paths held 17 s at -1 s, but
  a source hears of a far link only when its level doubles, so it may not have known.

### Run 6

At `27c5394`, where [very long lanes do not book](../decisions/hard-paths.md#far-pairs), all 8,994,000 rekeys were served over two paths, with no violation and
waits of 1.4 / 2.4 / 21 / 127. The network and the pairs were the same, cold ones included. It was an easier run than the others in three ways:

- It lasted 180 s. Its one fault was a pause of the four busy relays together, from 100 to 140 s. No chain was cut and no city isolated.
- There were three regions, not four, so a lane round the ring crossed 10 ms less.
- Each city shared one 8-core machine with its generator and the nearest chain relays, so a master's call crossed no network.

### Rehearsals

Two short trials of the scripts for run 5 used an earlier build, with the same regions.

| Trial | Result |
|---|---|
| 250 nodes on 9 machines, 60 s | No violation. 607 of 749,850 rekeys were late, by waits of up to 522 ms, all in one half second during the partition and all from one city that was not isolated. Its nodes recorded no wait over 200 ms and its machines did not stall, so the network to its generator probably did. |
| 1,000 nodes on 9 machines, 15 s | Not judged: three of the five generators had too low a limit of open files to start. The other two had 3 refusals, which were not traced, and 3 cold pairs that waited 207 to 210 ms. |

Tidewater ran beside each, on 12 machines. It served 180,000 of 180,000 in the first, and was not judged in the second.

### Cost of a node

The same generator, machines and regions at three sizes, with 50 pairs a node, from 20 to 50 s of load, on run 2's
commit unless marked. Figures are for the median node, then the largest. Control traffic is every byte of messages to other nodes
that is not under pad, before TLS. The two smaller runs lasted 60 s, with no fault and no miss. On run 1's commit the
250 nodes had missed 2 first rekeys.

| Nodes | CPU, cores | Memory, MB | Messages/s | Control, kB/s | Connections to nodes |
|---|---|---|---|---|---|
| 60 | 0.011, 0.036 | 20.5, 29.8 | 34, 71 | 6.1, 19 | 15, 22 |
| 250 | 0.013, 0.046 | 21.5, 34.7 | 41, 99 | 7.8, 26 | 18, 35 |
| 1,000 | 0.015, 0.055 | 25.2, 38.7 | 38, 112 | 9.8, 31 | 18, 36 |
| 1,000, from 540 to 590 s | 0.015, 0.053 | 30.6, 46.2 | 35, 97 | 7.3, 25 | 14, 33 |
| 1,000, run 5 | 0.011, 0.050 | 28.3, 41.6 | 39, 114 | 10.7, 32 | 18, 37 |
| 1,000, run 5, from 540 to 590 s | 0.012, 0.051 | 33.7, 50.6 | 35, 98 | 7.5, 25 | 14, 33 |

The 1,000 nodes used 15 cores in all, and 12 to 13 in run 5. In run 2 memory was still rising at the end of the ten
minutes, and in run 5 it grew as much. The 60 nodes are three
cities of 16, and the others' cities have 38.

## Drills on quiet machines

Each had a machine to itself. None had a violation.

| Command | Cores | Commit | Result | Waits |
|---|---|---|---|---|
| `demo` | 2 | `dd98e5c` | No miss; 1.26 cores busy | 1.8 / 13 / 28 / 77 |
| `drill steady` | 2 | `dd98e5c` | No miss; 1.11 cores busy; median node 24 MB | 1.8 / 19 / 54 / 113 |
| `drill steady` | 8 | * | No miss | 1.3 / 2.4 / 7.3 / 72 |
| `drill saturation --load 1.24` | 4 | * | No miss in 6,696,000; 95.2% of the bound | 1.6 / 6.4 / 20 / 87 |
| `drill busy-link-dies` | 8 | * | No miss | 1.4 / 3.1 / 8.5 / 82 |
| `drill slow-links` | 8 | * | No miss | 1.4 / 2.6 / 4.8 / 76 |
| `drill lumpy` | 4 | * | No miss | 1.4 / 2.9 / 10 / 80 |
| `drill crashes` | 8 | * | No miss | 1.4 / 6.2 / 13 / 188 |
| `drill tampering` | 8 | * | No miss | 1.4 / 2.9 / 5.7 / 32 |
| `examples/maintenance.sh` | 8 | * | No miss | 1.4 / 3.5 / 9.5 / 137 |
| `drill shortage` | 8 | * | 1 miss, a refusal 5.3 s after the repair; 29 of 95,901 refusals took over 10 ms | 1.3 / 2.9 / 5.0 / 67 |
| `drill shortage` | 8 | `78963a3` | No miss since `915c9c9`, with normal service after 4.4 s; 29 of 95,947 refusals took over 10 ms, and the longest 31 | 1.4 / 4.2 / 10 / 68 |

\* Shortly after `4137970`, with `2b0a8af`.

## The benchmark

`keybraid bench` at `dd98e5c`, on an 8-core machine of its own. In the last five cases everything shared those cores.

| Case | Rekeys/s | Missed | Waits | Cores: nodes / links / generator | Median node, MB |
|---|---|---|---|---|---|
| `steady` | 3,000 | 0 | 1.33 / 2.46 / 3.02 / 6.57 | 1.00 / 0.01 / 0.25 | 22 |
| `cold` | 3,000 | 0 | 1.43 / 40.45 / 78.97 / 108.08 | 1.65 / 0.02 / 0.27 | 22 |
| `handshakes` | 1,069 | 57,930 | 338.69 / 1989.63 / 2318.34 / 2652.73 | 3.91 / 0.02 / 3.84 | 21 |
| `slow-sync` | 3,000 | 0 | 1.37 / 2.51 / 3.08 / 7.07 | 1.10 / 0.02 / 0.26 | 22 |
| `two-cores` | 3,000 | 0 | 1.73 / 5.21 / 8.49 / 19.49 | 0.95 / 0.01 / 0.21 | 22 |
| `crashes` | 2,964 | 0 | 1.36 / 2.58 / 4.80 / 191.49 | 1.03 / 0.02 / 0.40 | 25 |
| `50000-2-hops` | 50,000 | 0 | 1.82 / 8.89 / 48.77 / 64.95 | 3.20 / 0.03 / 1.84 | 191 |
| `flat-out-2-hops` | 62,841 | 0 | 3.70 / 10.13 / 13.52 / 34.64 | 4.04 / 0.04 / 2.08 | 203 |
| `flat-out-4-hops` | 74,449 | 0 | 3.07 / 9.20 / 14.69 / 37.75 | 4.08 / 0.09 / 2.01 | 101 |
| `one-client-2-hops` | 4,637 | 0 | 0.20 / 0.44 / 1.71 / 6.57 | 0.75 / 0.02 / 0.34 | 104 |
| `one-client-4-hops` | 4,626 | 0 | 0.20 / 0.45 / 1.70 / 12.45 | 0.82 / 0.03 / 0.34 | 96 |

`handshakes` failed: 6,000 handshakes a second used up all 8 cores, half of them in the generator, and 11 calls went
unanswered for a second, which counts as `hang`. No other case had a violation.
