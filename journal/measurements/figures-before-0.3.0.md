# Figures of earlier builds

These are for 0.2.0, the builds before it, and development builds of 0.3.0. [Performance](../../docs/performance.md) has those of the release.

The first three sections and a few later rows name their commits. Every other figure is for commit `d5e8c95`, before the fixes of 0.2.0, and has not been measured since. Most of those runs were made a few commits before it, and the journal pages that are linked name each one. Real processes
were release builds with mutual TLS and real syncs, on AMD EPYC virtual machines whose speeds differ by up to a factor of two. A wait runs from when a rekey was due until the
slave had the key. [Testing](../../docs/testing.md#rekeys) defines missed, shed and excused. **Bold** marks a target that is missed.

## What the fixes of 0.2.0 cost

The fixes [raised Tidewater's CPU](node-cost.md#with-nearly-all-the-fixes) to 2.4 times that of `9f647e8`, or 1.9 times with standbys, and cut peak throughput by a third, or 55% with standbys.
At `b786e1e6`, peak throughput is **1.15 times** that of 0.2.0, or **1.26** with standbys, and **Tidewater's CPU is unchanged.**

Each range is of [three short runs](beside-0.2.0.md) on an otherwise idle 32-core machine, with the commits taking turns. A sync took 0.3 to 0.8 ms, and no run had a violation.

| On 8 cores | Commit | Wait in ms: median | p99.9 | Missed, of 24,000 | Nodes' cores |
|---|---|---|---|---|---|
| `bench steady --head-start 10 --duration 8` | 0.2.0 | 3.0 to 3.4 | **18 to 41** | 0 | 4.1 to 4.6 |
| | `b786e1e6` | 2.8 to 2.9 | **14 to 20** | 0 | 4.1 to 4.3 |
| The same with `--standbys` | 0.2.0 | 7.6 to 12 | **78 to 337** | **496**, 0, **3** | 6.1 to 6.2 |
| | `b786e1e6` | 6.0 to 9.6 | **75 to 345** | 0, 0, **492** | 5.9 to 6.2 |

Pairs' first rekeys are an eighth of such a run. With `--head-start 5 --duration 5` and no standbys, `55896a3f` missed **297, 309** and 0 of 15,000.

The cores must be free. On a virtual machine whose host took about two of the eight, and where a sync took 2 to 3 ms, three drills of `0c7430d` missed **10,611 to 56,040** of 90,000 rekeys.

| Rekeys/s, with no miss | 0.2.0 | `b786e1e6` |
|---|---|---|
| `bench four-cores --duration 3` | 23,200 to 28,100 | 28,800 to 29,200 |
| The same with `--standbys` | 16,100 to 17,000 | 20,700 to 21,900 |
| `bench idempotent --duration 2`, from two clients | 800 to 920 | 960 to 1,050 |

## The demo

`demo` cuts a link and kills a machine, and [chooses its load](../../docs/try.md). These are [three runs each](hybrid-and-calls.md) at `e138e31`.
The host held up the virtual machine during one of them.

| `demo` | Load chosen | Wait in ms: median | p99.9 | Missed | Missed in that run |
|---|---|---|---|---|---|
| On 8 cores | 50% | 3.1 to 3.4 | 7.3 to **152** | 0 | **7** |
| On 2 cores | 5% | 3.2 to 3.6 | **25 to 91** | 0 | **1** |

## Distance

A warm call waits for nothing beyond its own node's standby or [recorder](../../docs/recorders.md), so a site needs witnesses nearby. [Far stocks](../../docs/protocol.md#far-stocks) has the rules.

These are from the [simulator](../../docs/testing.md#simulation), for two cities with standbys, joined by two chains of 4 to 85 links (`cargo test -p keybraid-sim distance`).

| Rekey | Round trip | Result |
|---|---|---|
| Warm, from every second to every two minutes, with or without an `Idempotency-Key` | 150 ms | 2.4 ms at p99.9, and none marked |
| A pair's first, with no notice | 60 ms | Served in 184 ms |
| The same | 65 to 250 ms | `warming_up`, and served a second later |
| While a trunk or relay fails, or a machine at either end hands over or crashes | 150 ms | None missed. After a change of machine a few are marked as possible repeats. |

On real processes, 150 ms apart through a proxy and with the kernel dropping 1% of packets between nodes, none of 2,062 warm far rekeys missed through three crashes and a cut trunk ([script](lossy_lines.py)). That machine was too busy to show waits.

**Bandwidth.** On simulated Tidewater the median node sends 0.24 Mbit/s with standbys and the busiest 0.6, before TLS and TCP. Without standbys they send 0.35 and 1.3. Give a site 10 Mbit/s.
On such lines, with a round trip of 2 ms and 1% loss, none of 111,000 rekeys missed after the first 3 s. Those lines cannot start all of Tidewater's stocks in one second with no notice: that missed 300 to 2,000 rekeys.

From 50 ms between a slave and its node, a close comes too late to show that a reply was [read](../../docs/api.md#lost-replies), so such a slave should keep its connection.

## A continent

```sh
keybraid generate continent --nodes 5000 --seed 7 --duration-s 20 --faults cut,takeover,isolate --dir big
keybraid simulate big/scenario.toml --jobs 16 --traffic traffic.csv
```

A trunk is cut, the hub's machine dies and a city is cut off. Only the hub has a standby, and all stocks start cold on 30 s of link key. Each column is one run on 32 heavily shared cores, in a release build without LTO.

| | 500 nodes, 60 s | 500 nodes, 20 s | 5,000 nodes, 20 s |
|---|---|---|---|
| Missed within a city | 0 of 647,292 | 0 of 215,869 | 0 of 2,159,468 |
| Far and warm | 6 of 3,397, all overseas | 1 of 506, overseas | **174** of 4,246 |
| Far and cold | 454 of 3,411, all overseas | 245 of 1,801, all but one overseas | **743** of 18,628, a third overseas |
| Median node: kB and ms of CPU a second | 34; 7.5 | 42; 8.2 | 65; 14.9 |
| The hub's two machines, in cores | 0.06 | 0.06 | **1.9** |
| The simulator: threads; CPU; wall time; memory | 2; 330 s; 391 s; 2.5 GB | 1; 128 s; 214 s; 1.6 GB | 16; 3,310 s; 1,099 s; 18 GB |

Most warm misses at 5,000 nodes come once [starting stocks have drained the hub's trunks](../bugs/P303.md), after 14 s. So do about 100 on seed 1 at 500 nodes.
With only the far pairs of 350 nodes for 300 s, 6.3% of rekeys were refused at 95% of the trunks' nominal rate, and 0.02% at 75%. When twelve pairs of sites asked for twice that rate, the worst got half of its fair share.

## Tidewater's scenarios

Each is one `keybraid drill SCENARIO` for `d5e8c95`, on a 6-core machine: 60 nodes and 3,000 rekeys a second. The [journal](beside-old-commits.md) has earlier commits on the same machines.

| Scenario | Rekeys | Missed | Wait in ms: median, p99.9, longest | Nodes' cores |
|---|---|---|---|---|
| `steady` | 900,000 | 0 | 1.7, 5.4, 18 | 2.0 |
| `busy-link-dies` | 1,800,000 | 0 | 1.5, 5.1, 23 | 1.6 |
| `slow-links` | 1,800,000 | 0 | 1.5, 3.8, 16 | 1.5 |
| `lumpy` | 900,000 | 0 | 1.5, **30**, 122 | 1.7 |
| `shortage` | 1,800,000, of which 93,753 are shed | 0 | 1.6, **11.6**, 49 | 2.0 |
| `tampering` | 1,260,000 | 0 | 1.6, 6.3, 49 | 1.7 |
| `crashes` | 1,260,000, of which 12,592 are excused | 0 | 1.6, **24**, 197 | 1.8 |

## Share of the bound

The bound is the most that any routing could carry on the link key that was generated. These are from `keybraid simulate`, the first for `86234301` and the rest for `d5e8c95`, most with real-sized devices, and the
[journal](../decisions/long-runs.md) has the generated networks.

| Over 1,800 s | Result |
|---|---|
| `saturation` at 97.5% of the bound, [seeds 11 to 15](../decisions/lots-and-bulk.md#results) | 97.3% to 97.5% is carried. **Each misses 390 to 11,547 of 6.8 million.** Release 0.2.0 misses none on the worst seed. |
| Twelve generated networks | No refusal at 96% to 98%. **One more, of rings, reaches 94%.** |
| 97% of the bound with bursts up to 60 s apart, and 90% with 300 s | No refusal in 14 runs, or in a `drill` of 6.7 million rekeys |
| All of Tidewater shielded, at 94% of its two-path bound | No refusal |
| A rush, and then 90% | Refusals end within two bursts and 30 s in all 78 runs. **Two shielded runs of 30 take up to 287 s.** On smooth links, bulk now waits 8 to 33 s. |
| A fault, and then 90% | All 72 runs recover |
| Full reserves in a rush | They last 91% to 96% as long as foresight could make them |

## Shortage

From `simulate`, for `d5e8c95` unless a row names its commit, on the [journal's](../decisions/explicit-ration.md) overloads.

| | Result |
|---|---|
| `shortage` with a cut of 160 s, four seeds, `800a237a` | The worst pair of sites gets 82% to 86% of its fair share, and service is normal 3.1 to 4.6 s after the repair. Three seeds have **586 to 1,472** misses in 525,000. |
| Four rushes with a tenth critical and 30 s stored, `86234301` | **27% to 91%** more normal refusals than release 0.2.0, [all from](../decisions/lots-and-bulk.md#results) the key held for critical pairs |
| Critical rekeys refused, where the links could carry them | None in 13 smooth and 24 bursty networks |
| Normal rekeys refused in a rush after a bulk flood | None |
| Worst normal pair, of its fair share | 75% or more in 10 networks of 13, and **down to 66%**. In deep overloads **29%** to 76%. With bursts, [pacing](../decisions/pacing-between-bursts.md#results) has since given **47%** to 57% in three. |
| Worst bulk pair | 53% or more in 12 generated floods. **45% and 39%** in two long ones. |
| Refusals of pairs that need no scarce link | **0.1% to 12%.** Long overloads therefore have misses. |
| Refusals over 10 ms | At most 0.05% at 30 nodes, and 2 of 38,047 at 1,000. **4% and 17%** in drills with aligned pairs. |

## Cost

| For `d5e8c95`, each from three or more runs | Result |
|---|---|
| `bench flat-out-2-hops`, on 32 cores | 90,000 to 111,000 rekeys/s |
| `bench four-cores`: rekeys for each core, over those of `7c3bf81`, [run alternately](flat-out.md) | **1.16** to 1.29 times without standbys, and 1.31 or more with them |
| 584 pairs at one instant, with the nodes on 8 cores of their own: p99.9 | **17 to 35 ms** |
| Idle Tidewater with standbys | 0.7 to 1.0 cores, **17% to 35%** less than `7c3bf81` |

The median node takes about 29 MB at first. Full link reserves add about 33 MB, and an active machine with a standby holds them twice. Its audit trail
grows by 12 MB an hour, until its [retention limit](../../docs/storage.md#retention). The journal compares an earlier commit with [`pqkd-relay`](peers.md).

## A million applications

`python3 -m journal.measurements.large_directory 1000000` runs four nodes through 100 changes a second, beside 40 rekeys. These are debug builds at `opt-level = 2`, on four cores of a busy AMD EPYC, with files in memory.

| | Result |
|---|---|
| One `enrol` | 55 to 135 ms, and 1,530 bytes to each node. With a thousand applications it takes 98 to 121 ms. |
| A node's CPU for each change | 0.4 to 0.8 ms |
| Rekeys missed | 0 of 20,362 |
| A node's start; its memory | 1.1 to 1.5 s; about 210 MiB |
| A whole edition, every six minutes at that rate | **19 to 24 s**, in which [revocations wait](../bugs/P195.md) and nodes give no final denial; [**0.9 to 1.1 GB**](../bugs/P194.md) |
| `python3 -m journal.measurements.revocation`, with 10,000 applications: until a revocation holds at all of 100 nodes | 0.6 to 0.8 s with one hung and one dead. **Up to 2.9 s** just after they have started. |

The journal has [each run](../decisions/deltas.md#measured).

## A thousand nodes in three regions

[One run](continent.md) of 600 s at `b2555a8c`: 1,774 processes and 50,000 pairs on sixty 8-core machines, 60 to 150 ms apart, with a kill and 20 changes every second. Their hosts took 10% of the median machine's CPU, and 31% at worst.

| | Result |
|---|---|
| Wrong, reused or lost keys | None in 6,547,630 rekeys |
| Local rekeys missed | **0.70%**, or **0.09%** between machines that lost under 10% |
| Far rekeys missed | **8.9%**, and **18%** of the hub's |
| Wait: median, p99.9 | **25 ms, 319 ms** |
| From a `revoke` line until 99% of machines hold it | 0.74 s at the median. **230 of 3,490 took over a second,** and the longest 3.3 s. |

At 5,000 nodes and a million applications, `bundle` takes 49 s on eight busy cores, with files in memory. `plan` takes 580 s of CPU at `opt-level = 2`, which was **5 minutes** on a full machine.

## Kinds of call

One run of each case of `keybraid bench --duration 3`, some commits before `603a627b`, with four cores for each end node. None missed.

| Case | Rekeys/s | 0.2.0 | Nodes' cores |
|---|---|---|---|
| `flat-out-2-hops` | 32,600 | 34,000 | 4.5 |
| `skip`; `shielded` | 34,700; 36,300 | | 4.5; 4.6 |
| `large-keys`, of 8,192 bits | 23,300 | 21,100 | 5.3 |
| `within-node` | **14,900** | | 3.2 |
| `batches`, of 128 keys from four pairs | 607 | 709 | 1.9 |

`handshakes` gives every call of Tidewater a new connection, which takes 12.5 of 16 cores. It missed nothing on one host, and **about 60% on a slower one, with calls that hung.** 0.2.0 missed 98% on the first.

## A hub

In one run of `python3 -m journal.measurements.hub`, at the same commit, a hub with eight cores for each machine served 11,000 pairs once a second, with a median wait of 7 ms. Their slaves were at 20 sites.
Its active machine was then killed. Of the 5,500 pairs that held a connection to both machines, **471** missed a rekey, with waits of up to 297 ms. The rest were served in time again within 2 s.

## Past capacity

In three runs of `bench overload --duration 10` at twice [today's capacity](../decisions/gathering.md), **44% to 52%** of it was served in time, and no call took over 200 ms.
With standbys it was **35% to 37%. There 6% of calls took longer, and 157 to 431 critical rekeys were refused.**

The rest are cases of `keybraid bench` for `d5e8c95`, three runs each, with 6,000 pairs and all nodes on 2 cores. Capacity is the closed-loop rate of `7c3bf81` there, taken with that release's
generator, which pins nodes later and asks the second machine more often. With standbys it was set to 9,200 rekeys/s. When short of open files, that commit's applications shared news of a failed machine, which today's do not. The [journal](../decisions/overload.md) has each run.

| | Without standbys | With them |
|---|---|---|
| `near-capacity`, at 80%: misses | 0, **3,783**, 0 | None |
| `overload`, at twice capacity: calls over 200 ms | None | 0.004%, **0.84%, 3.3%** |
| The same: share of capacity served in time | 70%, **46%**, 160% | 95% to 174% |
| `overload-kill`: normal service after the peak | | 0.1 s |
| `reconnect`: misses of the pairs that stay connected. **Calls of the others hang.** | None | 0, **1,732, 2,109** |
| `storm`, in which every call needs a new handshake: normal service after | 0.3 to 1.1 s | 2.3 to 3.1 s, or **up to 13 s** on a nearly full host |

Calls leave the line in order of arrival, so in one burst of very large calls **critical ones can be refused as often as the rest.**

Tidewater with standbys takes [several cores](#what-the-fixes-of-020-cost) when it has them, and less with `--crowded`. **On two it misses 0.2% to 24%, and on two slow ones up to 96%, with calls that hang.**

## Standbys

| For `d5e8c95`, at Tidewater's load | Result |
|---|---|
| `drill takeovers --standbys`, on 8 cores: each of 48 sites loses its active machine | No miss in 492,000, in four runs; longest wait 162 ms. **On a slow machine, 9,698, with 8 needless takeovers.** |
| An hour of `drill steady --standbys` | No takeover, and no miss in 10,800,000 |
| `simulate`: one machine lost at every site at once, on Tidewater and six shapes | No miss. **Plain rings with under three times their demand miss some, as does 1 in 1,000 of the fault search's small networks.** |
| On 108 one-core machines: every standby loses power; every active machine does | No miss; **288 and 555**, longest wait 442 ms |
| The same machines: 30 single faults | **135**, from 11 of them; longest wait 514 ms. Behind HAProxy, rekeys failed for up to **2.0 s**. |
| Upgrading from `7c3bf81`, machine by machine | **921** of 495,000 on those machines, and **86** on two 8-core ones |
| [Upgrading](../decisions/upgrades.md) from 0.2.0 to 0.3.0 by `runbooks.sh`, with all 108 machines and the generator on one saturated 32-core host, files in memory | Every site is active again in 2 to 4 s. Rekeys are missed for **16 s**, while 6,000 applications reconnect, or for 8 s with a tenth of them. |
| [`drill lost-site --standbys --no-proxy`](beside-0.2.0.md#a-lost-site), cut to 33 s, for `55896a3f` on 32 cores: the busiest site is destroyed | All 520 of its pairs rekey at their [recovery sites](../../docs/recovery.md) within 4.8 to 5.1 s, in three runs. No key is lost, and no other pair misses. |
| Link key lost to a crash; to a handover | 0.57; 0.24 Mbit |
| 1,000 nodes and 50,000 pairs on twenty 8-core machines, `--crowded`, for 600 s, with a kill every second | **32,613** of 29,994,000, of which 30,295 fell while the test network was slow |

The journal has the [takeovers'](../decisions/quicker-takeover.md) runs, and the [next limits to growth](far-news.md).

## Faults

| For `d5e8c95` | Result |
|---|---|
| The [independent audit](../reviews/independent-audit.md): plain clients at Tidewater's load on 19 machines, through power cuts, partitions, moves, second copies and old disks | No key mismatched, reused or out of order in three runs of 1,116,000 rekeys, and none lost but with both its nodes' disks. The last missed **4,778**, and could not judge 103,458 late ones, since its own clients stalled. **It fails, on 21 connections that were closed with no answer.** |
| The [fault search](../decisions/views.md#the-gate), for `acebed48` | **15** of 78,000 seeds fail. **Five lose a key,** past the fault budget. None uses a key, pad or ID twice. |
