# Figures at `7c3bf81`

This was the performance page of that release. Each figure names its own commit. [Performance](../../docs/performance.md) has the current ones.

Every figure is from a release build of commit `67ac28d`, unless its section or link names another. The machines were AMD EPYC
virtual machines, whose speeds differ by up to a factor of two. Runs on real processes had mutual TLS and real syncs of about 0.3 ms, and their histories were checked. None had a violation unless that is stated. A wait
runs from when a rekey was due until the slave had the key, and includes about 1 ms of the load generator's timer. **Bold** marks a
target that is missed.

## Tidewater's scenarios

Each is one `keybraid drill SCENARIO` at `2a4988b`, with 8 cores to itself: 60 nodes and 3,000 rekeys a second. [Testing](../../docs/testing.md#rekeys) defines missed, shed and excused. The [journal](baseline.md#every-scenario) has earlier commits' runs.

| Scenario | Rekeys | Missed | Wait in ms: median, p99.9, longest | Nodes' cores |
|---|---|---|---|---|
| `steady` | 900,000 | 0 | 1.4, 2.9, 6 | 1.3 |
| `busy-link-dies` | 1,800,000 | 0 | 1.4, 3.0, 9 | 1.4 |
| `slow-links` | 1,800,000 | 0 | 1.4, 2.9, 10 | 1.4 |
| `lumpy` | 900,000 | 0 | 1.4, 3.1, 15 | 1.3 |
| `shortage` | 1,800,000, of which 93,962 are shed | 0 | 1.5, 7.3, 34 | 1.8 |
| `tampering` | 1,260,000 | 0 | 1.4, 2.9, 10 | 1.4 |
| `crashes` | 1,260,000, of which 12,508 are excused | 0 | 1.3, 2.9, 59 | 1.1 |

## Share of the bound

The bound is the most that any routing could carry on the link key that was generated. Unless they say `drill`, this section and the next are from `keybraid simulate`,
on the commits from `89e3065` to the one after `b3c6d64`. Generated networks are [seeds 41 and 42 of six shapes](../decisions/rationing.md#method).

| Over 1,800 s | Misses | Share of the bound |
|---|---|---|
| `saturation --load 1.275` | 0 of 6,885,000 | 97.9% |
| `saturation --load 1.28` | 39,279 | |
| Generated, at a margin of 3.7%: ten of twelve | 0 | 95.7% to 96.5% |
| The other two, whose second lanes cost 6% and 4% of the bound | **17,964 and 10,455** | |

| Thin supply | Result |
|---|---|
| A margin of 3% and a head start of 10 s | No miss in nine networks of thirteen, and **151 to 4,530** in the rest, Tidewater among them. Bulk alone fares the same. |
| Bursts 20 s apart, a margin of 5% and one burst of head start | Under 1 miss in 5,000 in four networks of thirteen. **The median has 1 in 850, and Tidewater 1 in 30.** |
| `lumpy --head-start 20 --duration 150`, at load 1 and 1.2 | 87 and 2,544 misses |

Digests, check values and HMAC secrets take 0.7% of the link key that is used. The second path costs Tidewater 0.6% of the bound, and a plain ring 58%.
With full reserves (`steady --head-start 700 --duration 1200`), no relay sees over half of 99.9% of the keys, and the reserves stay 99% full.

## Shortage

| | Worst pair of sites, of its max-min share | Refusals over 10 ms | From repair to normal service |
|---|---|---|---|
| `drill shortage`, which refuses only pairs with an end at s15 | 86% | 0 of 94,213 | 3.5 s |
| `drill` of a bulk flood between cities | 87% | 0 of 11,107 | At once |
| Twelve generated overloads | 62% to 87% | 134 of 431,000, counting the next row. Two networks had **0.2% and 0.6%**. | |
| `steady --load 1.5 --duration 200 --head-start 10` | **57%** | | |
| Twelve generated bulk floods | 63% to 93% in nine, and **43%, 45% and 54%** | 0 of 147,000 | At once in eleven, and **100 s** |
| Twelve sites that lose their fastest links | | Under 0.1% in ten, and **1%** where one path is left | 0.9 to 4.5 s |

`saturation --load 1.5 --duration 600` serves 2,304,000 keys, against 2,232,000 at load 1.24. In the generated overloads,
**one refusal in eleven** is of a pair that needs no scarce link.

## Waits and cost

These are cases of [`keybraid bench`](../../crates/lab/drill/README.md). Each is one run, and none had a miss.

| Case | Cores | Result |
|---|---|---|
| `steady`: first rekeys after a `status` call | 8 | Longest 3 ms |
| `cold`: 3,000 pairs start in one second, with no `status` call | 8 | Longest 6 to 13 ms |
| `slow-sync`: syncs of 10 ms | 8 | Longest 6 ms |
| `handshakes`: a TLS handshake for every call | 16 | Longest 11 ms. It needs **7 to 9 cores**. |
| `50000-2-hops` | 4 for each end | p99 4.5 ms, and up to **17 ms** on slower machines; median node 190 MB |
| `flat-out-2-hops`, `flat-out-4-hops` | 4 for each end | 134,000 and 119,000 rekeys/s |
| [Beside `pqkd-relay`](peers.md), over 2 and 4 hops | 15 | 5.9 and 10.8 times its rekeys/s. One client waits 0.15 ms, against 0.77 and 1.4. |

A node's memory is level once its link reserves are full. The packaged `keybraidd` then holds 29 to 30 MB at the median. **Disk use does not
level off:** a node gains 12 MB of audit trail an hour, until its [retention limit](../../docs/storage.md#retention).

## Against release 0.1.0

These ran at `8cecd90` on 8 cores, in turn with the release under the same load. Each is the median of three runs of 6 to 8 s, or both of two
longer runs. The [journal](stalls-and-ceiling.md) has the method, and a slower machine's figures.

| `keybraid bench CASE` | 0.1.0 | Now | `--standbys` | Target |
|---|---|---|---|---|
| `batches`: keys/s; longest wait in ms | 226,000; 191, with misses | 230,000; 7 | 151,000; 18 | 30 ms |
| `aligned`, 584 pairs at one instant: p99.9 in ms | 13, 14 | **12, 13** | **17, 19** | 10 |
| `two-clients`: rekeys/s | 6,200 | 6,300 | 3,900 | |
| `two-sizes`, `odd-size`: mean wait, over that of `two-clients` | 2.0, 2.0 | 1.1, 1.1 | 1.0, 1.0 | 1.2 |
| `idempotent`: the same | 1.7 | **1.7** | **1.8** | 1.5 |
| `four-cores`: rekeys/s, and share of the 195,000 of `do-nothing` | 85,000, 43% | **77,000, 40%** | **45,000, 23%** | 70% |
| `large-keys`: Mbit/s on links of 200 | 71, with misses | The links' rate | **148** | The links' rate |
| `two-cores`: misses of 180,000; p99.9 in ms | 0, 0; 6, 7 | 0, 0; 7, 11 | **16, 5,191** | No miss |
| `drill steady --head-start 620 --duration 90`, once: median node in MB | 34 | **37** | **45** | 30 |

With standbys, Tidewater overloads two cores. Overloaded standbys take over for nothing, and the checker then reports **hung calls**.
A drill's nodes run in the `keybraid` program, which is larger than `keybraidd`.

## Faults

| At full load | Result |
|---|---|
| `tampering` | Each alarm comes within 4.1 s, and links are back in use within 4.6 s |
| [Maintenance](../../docs/operations.md) | No miss; longest wait 104 ms |
| [Rollout](../../docs/operations.md): `examples/rollout.sh DIR steady r05 30 30`, three runs on an idle 32-core machine | No miss and nothing excused, in 90,000 rekeys each; longest wait 31 to 49 ms |
| The [independent audit](../reviews/independent-audit.md) on 12 machines: 31 power cuts, with pauses, partitions, and old and lost disks | No safety promise broken. **240 of 1,500,000 rekeys** were refused without an excuse. |
| Its `full`, `short` and `cold` plans, each on one 8-core machine | No safety promise broken. **4, 47 and 0 misses**, nearly all just after all 60 nodes restart at once. |

Of the 240, 232 were pairs whose two nodes had [restarted together without their witnesses](../../docs/threat-model.md#service). The rest
came just after several relays went silent together, and before their neighbours had noticed.

## Standbys

These ran at `2a4988b` with a standby at all 48 sites, on one 8-core machine whose limit on open files made each switch of machine begin with a handshake. The [journal](../decisions/standby-machines.md#every-drill-with-its-figures) has more runs.

| `keybraid drill --standbys` | Missed | Wait in ms: p99.9, longest |
|---|---|---|
| `steady`, on 2.5 cores | 0 of 900,000 | 3.9, 11 |
| `crashes` | **10** of 1,260,000 | 28, **246** |
| `takeovers` | 0 of 492,000 | 37, 165 |

A takeover costs about 1 Mbit of link key. On separate machines, through 39 power cuts, pauses and partitions, applications with both addresses waited at most 180 ms,
but up to **225 ms** in two handovers back. Behind HAProxy they waited up to **827 ms**.

## Separate machines

[The method](separate-machines.md) has the machines and the faults.

| | Result |
|---|---|
| Tidewater on 60 machines, with the busiest relay losing power twice | No miss; p99.9 8.7 ms |
| 1,000 nodes and 50,000 pairs in `simulate`, 600 s with faults | No miss in 29,994,000 |
| The same network as real processes on 20 machines, in three regions 20 ms apart, for 180 s with four relays paused together | No miss in 8,994,000; p99.9 21 ms, longest 127 ms |

| Median node, in its first minute | Tidewater's 60 nodes | 1,000 nodes |
|---|---|---|
| CPU, cores | 0.013 | 0.011 |
| Memory, MB | 25 | 28, and **34** after ten minutes |
| Control traffic, kB/s | 6.4 | 10.7 |

The journal [compares 60, 250 and 1,000 nodes](separate-machines.md#cost-of-a-node) of one shape.

## The simulator

`keybraid simulate steady --duration 100` runs on one core. It reached 42 times real time on one machine, and **25 times**
on another; the goal is 30. `keybraid search --seeds 100000` takes about two minutes on 31 cores. The 1,000 nodes above run at about real time, and need [over 10 GB](separate-machines.md#1000-nodes).
