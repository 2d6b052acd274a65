# Figures at `98dc2bc`

This was the performance page at that commit. [Performance](../../docs/performance.md) has the current one.

These figures are for commit `98dc2bc`. Many runs were made a few commits before it, and the journal pages that are linked name each one. Real processes
were release builds with mutual TLS and real syncs, on AMD EPYC virtual machines whose speeds differ by up to a factor of two. A wait runs from when a rekey was due until the
slave had the key. [Testing](../../docs/testing.md#rekeys) defines missed, shed and excused. **Bold** marks a target that is missed.

## Tidewater's scenarios

Each is one `keybraid drill SCENARIO`: 60 nodes and 3,000 rekeys a second. Six ran at once and filled a 32-core machine, with 5 cores each. [Cost](#cost) has the waits on a quiet one.

| Scenario | Rekeys | Missed | Wait in ms: median, p99.9, longest | Nodes' cores |
|---|---|---|---|---|
| `steady` | 900,000 | 0 | 1.7, **11.2**, 75 | 1.6 |
| `busy-link-dies` | 1,800,000 | 0 | 1.6, 8.3, 40 | 1.5 |
| `slow-links` | 1,800,000 | 0 | 1.6, 8.8, 56 | 1.6 |
| `lumpy` | 900,000 | 0 | 1.6, **43.6**, 135 | 1.6 |
| `shortage` | 1,800,000, of which 92,748 are shed | 0 | 1.7, **11.2**, 73 | 1.7 |
| `tampering` | 1,260,000 | 0 | 1.6, **10.0**, 45 | 1.6 |
| `crashes` | 1,260,000, of which 12,822 are excused | 0 | 1.6, **12.0**, 199 | 1.6 |

## Share of the bound

The bound is the most that any routing could carry on the link key that was generated. These are from `keybraid simulate`, most with real-sized devices, and the
[journal](../decisions/long-runs.md) has the generated networks.

| Over 1,800 s | Result |
|---|---|
| `saturation --load 1.275` | No refusal, at **97.9%** of the bound, with or without standbys. At 98.0%, 13 are refused. |
| 97% of the bound with bursts up to 60 s apart, and 90% with 300 s | No refusal in 47 runs |
| All of Tidewater shielded, at 94% of its two-path bound | No refusal |
| A rush, and then 90% | Refusals end within two bursts and 30 s in 40 runs of 42. **Two take 6 and 44 s longer, and three shielded runs of four up to 106 s longer.** |
| A fault, and then 90% | All 72 runs recover |
| Full reserves in a rush | They last 90% to 96% as long as foresight could make them, and **86%** on Tidewater |

## Shortage

From `simulate`, on the [journal's](../decisions/classes-and-rations.md) overloads.

| | Result |
|---|---|
| `shortage` | The worst pair of sites gets 93% of its fair share, and service is normal 3 s after the repair. Cut short by `--duration 240`, it has **34** misses. |
| Critical rekeys refused, where the links could carry them | None in 13 smooth networks. **Up to 475** in one bursty network of three. |
| Normal rekeys refused in a rush after a bulk flood | None in 7 networks |
| Worst normal pair, of its fair share | 75% or more in 8 networks of 13, and **down to 51%** |
| Worst bulk pair | 50% or more in 10 of 13, and **down to 47%**. Beside a later rush, **29%**. |
| Refusals of pairs that need no scarce link | **0.3% to 23%.** Exactly fair shares would give 14% in the worst case. |
| Refusals over 10 ms | At most 0.025% at 30 nodes. **0.14%** at 1,000 nodes, and **12%** in a drill with aligned pairs. |

## Cost

| On 8 cores | Without standbys | With them |
|---|---|---|
| `drill steady`: wait, median and p99.9 | 1.5 and 3.2 ms | 1.8 and 4.6 ms |
| The same: nodes' cores | 1.5 | 2.8 |

| On 32 cores, with each range from three or more runs | Result |
|---|---|
| `bench flat-out-2-hops` | 72,000 to 92,000 rekeys/s |
| `bench four-cores`: rekeys for each core, over those of `7c3bf81`, [run alternately](flat-out.md) | **1.21 times,** with or without standbys |
| `bench aligned`, 584 pairs at one instant: p99.9 | **18 to 22 ms** |

The median node takes 27 MB at first. Full link reserves add about 33 MB, and an active machine with a standby holds them twice. Its audit trail
grows by 12 MB an hour, until its [retention limit](../../docs/storage.md#retention). The journal compares an earlier commit with [`pqkd-relay`](peers.md).

## Past capacity

These are cases of `keybraid bench`, with 6,000 pairs and all nodes on 2 cores. Capacity is the closed-loop rate of `7c3bf81` there. The [journal](../decisions/overload.md) has each run.

| | Without standbys | With them |
|---|---|---|
| `near-capacity`, at 80% | No miss | No miss |
| `overload`, at twice capacity: calls over 200 ms | None | **Up to 0.3%** |
| The same: share of capacity served in time | **43%** to 89% | 127% to 186% |
| `overload-kill`: normal service after the peak | | 0.1 s |
| `reconnect`: misses of the pairs that stay connected | None | **1,687 to 3,516** |

Tidewater with standbys needs three cores. **On two it misses 4% to 99%, and calls hang.** `keybraid demo` **misses 2% or more** on two slow cores.
A host that is saturated by its callers' new handshakes can **stay so until the load falls**.

## Standbys

| At Tidewater's load | Result |
|---|---|
| `drill takeovers --standbys`, on 8 cores: each of 48 sites loses its active machine | No miss in 492,000; longest wait 141 ms |
| An hour of `drill steady --standbys` | No takeover, and no miss in 10,800,000 |
| `simulate`: one machine lost at every site at once, on Tidewater and six shapes | No miss. **Plain rings, and 1 in 60 of the fault search's small networks, miss some.** |
| On 21 machines: every standby loses power; every active machine does | No miss; **186** of 510,000, longest 424 ms |
| On 108 one-core machines: 30 single faults, before a fix to the client's spare connections | **1,087** of 666,000. Behind HAProxy, waits of 247 to **1,051 ms**. |
| Upgrading from `7c3bf81`, machine by machine, on 8 cores | **7** late of 1,041,000 |
| Link key lost to a crash; to a handover | **0.81; 0.46 Mbit** |
| 1,000 nodes and 50,000 pairs on 18 8-core machines, for 600 s, with a kill every second | **10,697** of 29,994,000 |

The journal has the [voters'](../decisions/voters.md) runs, and the [next limits to growth](../decisions/overload.md).

## Faults

| | Result |
|---|---|
| The [independent audit](../reviews/independent-audit.md): plain clients at Tidewater's load on 19 machines, through power cuts, partitions, moves, second copies and old disks | No key mismatched, reused or out of order in 2.9 million rekeys. The last run broke no promise, and missed **2,345** of 666,000, most after a blackout. |
| Its run before that | One saturated host refused for **over 45 s**, and **one acknowledged key was lost**. The cause of that loss is not known. |
| The [fault search](../decisions/fault-search.md#what-still-fails), on fresh seeds | **10** of 416,000 fail. None uses a key, pad or ID twice. |
