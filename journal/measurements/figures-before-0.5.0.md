# The manual's figures before 0.5.0

This was `docs/performance.md`. Its figures for the proxy, a million applications, the bound and generated overloads are from development builds of 0.5.0.

Only [What the fixes cost](#what-the-fixes-cost) measures 0.4.0. The other figures are for release builds of 0.3.0 on 32-core AMD EPYC virtual machines, with mutual TLS on loopback and syncs of 0.3 to 0.9 ms. Commands are `keybraid`'s, and `taskset` chose their cores.
The journal has [every run](../measurements/release-0.3.0.md), what ran beside it, and the last fixes, which came after it.

A wait runs from when a rekey was due until the slave had the key. [Testing](../../docs/testing.md#rekeys) defines missed, shed and excused. Tidewater has 60 nodes and 3,000 rekeys a second.

## What the fixes cost

0.4.0's nodes take 8% more CPU than 0.3.0's, 12% more with standbys, and 31% more with standbys and idempotent calls. The median node takes about 2 MB more.

Release builds took turns on one such machine, three times each. Waits and cores are the medians of those runs, and misses are given for each. The journal has the [commands and every run](../measurements/release-0.4.0.md).

| `drill` | Release | Median wait, ms | p99.9, ms | Nodes' cores | Missed |
|---|---|---|---|---|---|
| `steady`, 15 s on 8 cores | 0.3.0 | 2.8 | 25 | 4.1 | None |
| | 0.4.0 | 3.0 | 45 | 4.4 | **4**; 0; 0 |
| `steady --standbys`, 15 s on 16 | 0.3.0 | 4.7 | 14 | 6.9 | None |
| | 0.4.0 | 5.4 | 15 | 7.7 | None |
| The same with `--idempotent` | 0.3.0 | 4.6 | 13 | 6.9 | None |
| | 0.4.0 | 7.0 | 18 | 9.0 | None |
| `lost-site --standbys --no-proxy`, 33 s on 32 | 0.3.0 | 5.0 | 23 | 7.3 | None |
| | 0.4.0 | 5.4 | 38 | 7.8 | **29,640**; 0; 0 |

In 0.4.0's first `lost-site`, **1,494 calls hung** too. The host was short of CPU during that run of the drills, which is the likely cause but is not proven.
On 12 cores, both releases [fail a shortened `drill takeovers`](../bugs/S797.md) in every run.

## Waits and CPU

On 8 cores, `drill steady` missed none of 900,000 rekeys. The median wait was 3.2 ms, and p99.9 was 15 ms, so the target of 10 is **missed**. The median node took 40 MB.

Below, 0.2.0 and 0.3.0 took turns, three times each. Short runs have longer tails, since more of their rekeys are a pair's first.

| `drill steady --head-start 10` | 0.2.0 | 0.3.0 | Target |
|---|---|---|---|
| On 8 cores, `--duration 20`: nodes' cores | 4.1 to 4.6 | 4.0 to 4.6 | 0.7 times: **missed** |
| With `--standbys` | 5.7 to 6.1 | 6.0 to 6.3 | 0.7 times: **missed** |
| Rekeys missed in those, with standbys | 0 to 5.9% | 0 to 2.7% | None: **missed** |
| On 2 cores, `--duration 10` | 7% to 35% | 6% to 14% | None: **missed** |
| On 4, with standbys | 8% to 15% | 11% to 26% | None: **missed** |

| `bench`, in rekeys a second | 0.2.0 | 0.3.0 | Target |
|---|---|---|---|
| `four-cores --duration 5` | 23,500 to 33,500 | 22,700 to 30,700 | 1.5 times: **missed** |
| With `--standbys` | 15,400 to 18,500 | 18,200 to 20,900 | Twice: **missed** |
| `idempotent --duration 3`, from two clients | 800 to 920 | 920 to 1,070 | 1.25 times: **missed** |

With 10 ms syncs, `bench slow-sync --head-start 10 --duration 8` had a median wait of 32 ms and no miss in five runs. A sixth, on a disturbed host, missed 70%.

With four cores for each end node, one run each of `bench --duration 3` missed nothing in these:

| Case | Rekeys a second |
|---|---|
| `flat-out-2-hops`; `skip`; `shielded` | 22,900; 24,400; 35,600 |
| `large-keys`, of 8,192 bits | 17,200 |
| `within-node` | 12,200 |
| `batches`, of 128 keys | 560 |

`bench handshakes --head-start 8 --duration 5` gives each of Tidewater's calls a new connection. On 16 cores it missed 73%, and **7 calls hung**.

`cargo build --release` takes 1,050 s of CPU, where 0.2.0 took 1,540.

`demo` [chooses its load](../../docs/try.md). On two cores it passed ten runs of ten, but at 0.5% to 2% of the full load, which was the target: **missed**. Its longest waits were 21 to 192 ms. On eight it passed twice, at 50% and 100%.

## Standbys

| Run | Result | Target |
|---|---|---|
| `drill takeovers --standbys --head-start 30`, on 16 cores: 48 sites lose their active machines in turn | 11,372 of 492,000 missed, with 6 needless takeovers. Beside a large `bundle` on other cores, 12,477 missed and **71 calls hung**. The cause is not known. Shortened to 45 s, it missed 20 to 10,078, once with **152 violations**; 0.2.0 missed 10 to 4,018, so a regression is possible. | No miss: **missed** |
| `drill lost-site --standbys --no-proxy --head-start 10 --duration 33`: the busiest site is destroyed | Its 520 pairs rekeyed at [recovery sites](../../docs/recovery.md) within 5 s, and no other missed | 10 s: met |
| `drill crashes --head-start 25 --duration 340`, on 12 cores, with no standbys and files in memory | None of 1,020,000 missed, and 12,930 were excused | No miss: met |

## Past capacity

`bench overload --duration 10 --capacity 15000` offers twice that rate to nodes on 2 cores. With `--standbys` the capacity was 12,000. Each ran three times.

| | Without standbys | With them | Target |
|---|---|---|---|
| Served in time, of that capacity | 51% to 59% | 45% to 59% | 70%: **missed** |
| The same for 0.2.0 | 41% to 60% | 17% to 31% | |
| Calls over 200 ms | None | 4% to 6% | None: **missed** with standbys |
| Critical rekeys refused | None | 334 to 544 | None: **missed** with standbys |
| Takeovers | | None | None: met |

Those capacities are about 0.2.0's. At twice its own, 0.3.0 served as little as 32%, or 16% with standbys, where up to 12% of calls took over 200 ms.

## Share of the bound

The bound is the most that any routing could carry on the link key that was generated. On a development build, `simulate saturation --load 1.266` missed none of 6.8 million rekeys at 97.2% of it, on each of two seeds. The target is 97.5% on five.
Two cities [missed none](../decisions/slow-pairs.md#on-new-seeds) over 90 minutes, at 94.8% on one seed and 95.5% on another. The target is 95%.

## Shortage

`simulate shortage` leaves the busiest site with 48% of the key that it needs. On three seeds nothing was missed.

| Target | Result |
|---|---|
| Refusals within 10 ms | Met, but for one of 293,200 |
| Fair shares | Met: the worst pair of sites got 85% of its share, and the worst pair of applications 77% |
| It ends with its cause | Met: service was normal 2.8 to 4.0 s after the repair |

In [twelve generated overloads](../decisions/fair-queues.md#results), pairs that ask for little got 99.7% of their rekeys, against 99%. The worst run gave 98.5%: **missed**.

## A continent

```sh
keybraid generate continent --nodes 500 --seed 7331 --duration-s 60 --faults cut,takeover,isolate --dir big
keybraid simulate big/scenario.toml
```

A trunk is cut, the hub's machine dies and a city is cut off. The run takes 405 s and 2.5 GB.

| Rekeys | Missed | p99.9 | Target |
|---|---|---|---|
| Within a city, even one that is cut off | 0 of 648,159 | 5 ms if warm | No miss: met |
| Far and warm | 2 of 3,394 | 92 ms | No miss, and 10 ms: **missed** |
| Far and cold | 204 of 3,428 | 155 ms | Served up to a 60 ms round trip: not measured apart |

At 5,000 nodes, neither 20 s on 6 threads nor 60 s on 12 ended in the 11 minutes allowed. A [development build](../measurements/figures-before-0.3.0.md#a-continent) **missed** the targets there, for far rekeys and the hub's CPU.

A development build ran [1,000 nodes in three regions](../measurements/continent.md) on sixty 8-core machines for 600 s, with a kill every second.
None of 6.5 million keys was wrong, reused or lost. It missed 0.70% of local rekeys and 8.9% of far ones, so the target of no local miss is **missed**.

## A hub

In two runs of `python3 -m journal.measurements.hub`, a hub with eight cores for each machine served 11,000 pairs once a second, with a median wait of 9 ms, until its active machine was killed.
The half that held a connection to both machines missed 371 and 726 rekeys, where the target is none: **missed**. The rest were served again within 2 s, against 5: met.

## A million applications

`python3 -m journal.measurements.large_directory 1000000` runs four nodes through 100 changes a second, here on 12 cores with files in memory.

| | Result | Target |
|---|---|---|
| One `enrol` | 77 to 121 ms, and 1,530 bytes to each node | 2 kB: met |
| A node's CPU for each change | 0.35 ms | 1 ms: met |
| Rekeys missed | 0 of 1,211 | None: met |
| A node's start; its memory | 1.4 s; 204 MiB | 5 s; 256 MB: met |
| A whole edition; a node's peak memory, in three runs on 8 cores | 27 s; 195 to 198 MiB | 256 MB: met, with [two exceptions](../bugs/P194.md) |
| A revocation during it: the median; the longest of 79 | 0.48; 0.70 s | 1 s: met |
| `python3 -m journal.measurements.revocation`: until one holds at 100 nodes, on 8 cores, with 10,000 applications | 0.2 s, or up to 0.45 with one node hung and one dead | 1 s: met |

## The proxy

Three runs of [`timing.sh`](../../crates/proxy/tests/timing.sh), with both ends and their programs on 8 cores of a busy AMD EPYC virtual machine, and a build with 16 codegen units:

| | Direct | stunnel | [Proxy](../../docs/proxy.md) |
|---|---|---|---|
| One connection, MB/s | 1,527 to 1,772 | 454 to 466 | 680 to 807 |
| 1,000 connections, MB/s | 5,815 to 10,931 | 1,676 to 1,926 | 2,672 to 2,817 |
| Median round trip, µs | 22 to 87 | 200 to 269 | 110 to 275 |

In [`many.sh`](../../crates/proxy/tests/many.sh), one proxy at each end rekeyed 3,000 pairs each second with no failure, on 1.4 cores and up to 490 MB each.

## Gateways and reports

Across a [gateway](../decisions/gateway.md#measured), 1,000 rekeys a second were all served in time in two runs of 20 s, with a median wait of 9 ms and a longest of 23. That was a test build, on 8 cores and one disk.

A [month's `report`](../../crates/site/history/examples/month.rs) on Tidewater with standbys took 6.5 s, and then 2.7 s twice, on 8 cores with files in memory.

## Targets not measured

The journal has [earlier builds' figures](../measurements/figures-before-0.3.0.md) for most of these.

- **Share of the bound:** 96% on generated shapes, 95% between cities, and 97% or 90% with bursts 60 or 300 s apart.
- **Distance:** a cold rekey beyond 60 ms is served within 1.5 s, and a far pair's crash adds only two round trips.
- **Machines:** no miss when one fails at every site at once, or with a large backlog of keys.
- **Slow parts:** no miss with 70 ms syncs, or on 10 Mbit/s lines.
- **Shortage:** strict priority, and fair shares in a wide overload, which development builds missed.
- **Growth:** what a node spends does not grow with the network.
