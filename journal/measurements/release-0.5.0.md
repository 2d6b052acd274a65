# The figures of release 0.5.0

**With standbys and tokens it is faster than 0.4.0, and without them slower.** `drill steady` missed nothing in any run, with standbys or without. The takeover drill missed 2 rekeys in one run of three. No run beside 0.4.0 had a violation.
The targets [past capacity](#past-capacity), where calls hung as callers reconnected, and for [faults near the peak](#faults-at-70-of-the-peak) are missed.

| Case | 0.4.0 | New | Ratio | Quiet runs, of 0.4.0 and the new |
|---|---|---|---|---|
| Tidewater on 8 cores: missed, of 270,000 | 0, 0, 0 | 0, 0, 0 | | All runs |
| Its nodes' cores | 4.40, 4.66 | 4.96 | **1.06 to 1.13** | 2 and 1 |
| Its median wait, ms | 3.2, 3.4 | 4.6 | **1.35 to 1.42** | 2 and 1 |
| With standbys and tokens, on 16: missed, of 60,000 | 0, 0, 0 | 0, 0, 0 | | All runs |
| Its nodes' cores | 8.56 | 8.41 to 8.60 | 0.98 to 1.00 | 1 and 3 |
| Its median wait, ms | 7.3 | 6.4 to 6.7 | 0.88 to 0.92 | 1 and 3 |
| Its p99.9, ms | 17 | 17 to **135** | | 1 and 3 |
| At 5 ms syncs: median wait, ms | 26.4 | 14.6 to 14.7 | 0.55 to 0.56 | 1 and 3 |
| Its nodes' cores | 7.12 | 8.58 to 8.59 | **1.21** | 1 and 3 |
| Takeovers on 12 cores: missed, of 135,000 | **1,668**, 0, 0 | 0, 0, **2** | | 3 and 3 |
| `four-cores`, rekeys a second | 25,937; 25,847 | 25,230 | 0.97 to 0.98 | 2 and 1 |
| That with standbys and tokens | 11,925; 12,079 | 17,215 | 1.43 to 1.44 | 2 and 1 |
| One client | 995, 917 | 787 | **0.79 to 0.86** | 2 and 1 |
| `flat-out-2-hops` | 31,628 to 32,305 | 27,973 to 29,888 | **0.87 to 0.94** | 3 and 3 |

A run counts as quiet if the machine's CPUs, added together, waited under 5 s for their host's during that part. Those over 5 s are in bold below, and no speed is concluded from them.

## Method

Default release builds of `e6b9ed0f` (0.4.0) and `bfc49af7` (new) ran alternately, the older first, three times each and with no warm-up. The machine was an otherwise idle 32-core AMD EPYC virtual machine, with ext4, whose host has other tenants.
[`figures.sh`](figures.sh) has every command, and the two edits that make 0.4.0 run the same cases at the same niceness. In each checkout:

```sh
figures.sh build
figures.sh ninety_seconds takeovers standbys flat_out
```

Only the new build has [direct calls](../decisions/direct-calls.md). Each is judged by its own drill, whose generator's lag is part of each wait. Lines are loopback, with no added delay.
Over whole runs of 255 s, the CPUs waited 60, 2.1 and 18 s for 0.4.0, and 18, 18 and 5.3 s for the new build. Each table has a build's runs in order.

## Ninety seconds

These four ran at once, on 8 cores each. Only Tidewater used the disk, and the others had their files in memory.

`drill steady --head-start 25 --duration 90`:

| Build | Rekeys a second | Missed | Median, ms | p99 | p99.9 | Longest | Nodes' cores | Median node, MB | Sync, ms | Generator's longest lag, ms | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 3,000 | 0 | 4.10 | 28.1 | 55.6 | 113 | 4.87 | 40 | 0.6 | 8 | **50.9** |
| 0.4.0 | 3,000 | 0 | 3.21 | 6.8 | 20.1 | 53 | 4.40 | 41 | 0.5 | 5 | 1.0 |
| 0.4.0 | 3,000 | 0 | 3.39 | 6.9 | 10.2 | 27 | 4.66 | 40 | 0.5 | 4 | 1.4 |
| New | 3,000 | 0 | 5.00 | 35.6 | 76.2 | 189 | 5.02 | 48 | 0.6 | 14 | **15.2** |
| New | 3,000 | 0 | 5.23 | 30.2 | 51.3 | 99 | 5.17 | 48 | 0.7 | 9 | **14.0** |
| New | 3,000 | 0 | 4.57 | 11.9 | 20.8 | 52 | 4.96 | 48 | 0.6 | 9 | 2.6 |

`bench four-cores`:

| Build | Rekeys a second | Missed | Median, ms | p99 | p99.9 | Longest | Nodes' cores | Median node, MB | Sync, ms | Generator's longest lag, ms | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 21,381 | 0 | 11.35 | 23.4 | 29.6 | 41 | 3.10 | 161 |  | 8 | **50.9** |
| 0.4.0 | 25,937 | 0 | 9.44 | 18.4 | 23.3 | 32 | 3.21 | 169 |  | 7 | 1.0 |
| 0.4.0 | 25,847 | 0 | 9.49 | 18.2 | 22.8 | 30 | 3.17 | 166 |  | 9 | 1.4 |
| New | 22,550 | 0 | 10.84 | 21.1 | 25.6 | 34 | 2.94 | 188 |  | 4 | **15.2** |
| New | 22,522 | 0 | 10.88 | 21.0 | 25.9 | 33 | 2.98 | 178 |  | 7 | **14.0** |
| New | 25,230 | 0 | 9.81 | 17.7 | 21.8 | 30 | 3.06 | 183 |  | 6 | 2.6 |

That with standbys and tokens:

| Build | Rekeys a second | Missed | Median, ms | p99 | p99.9 | Longest | Nodes' cores | Median node, MB | Sync, ms | Generator's longest lag, ms | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 10,492 | 0 | 21.21 | 63.8 | 95.6 | 123 | 2.64 | 936 |  | 7 | **50.9** |
| 0.4.0 | 11,925 | 0 | 18.50 | 59.6 | 78.8 | 97 | 2.67 | 1,022 |  | 27 | 1.0 |
| 0.4.0 | 12,079 | 0 | 18.30 | 54.9 | 84.7 | 110 | 2.75 | 1,090 |  | 8 | 1.4 |
| New | 15,256 | 0 | 15.66 | 34.8 | 45.2 | 64 | 2.87 | 474 |  | 8 | **15.2** |
| New | 15,575 | 0 | 15.26 | 36.2 | 46.8 | 72 | 2.94 | 502 |  | 8 | **14.0** |
| New | 17,215 | 0 | 13.70 | 32.7 | 42.4 | 60 | 2.99 | 520 |  | 4 | 2.6 |

`bench one-client-2-hops`:

| Build | Rekeys a second | Missed | Median, ms | p99 | p99.9 | Longest | Nodes' cores | Median node, MB | Sync, ms | Generator's longest lag, ms | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 783 | 0 | 1.12 | 3.8 | 8.4 | 17 | 1.01 | 105 |  | 2 | **50.9** |
| 0.4.0 | 995 | 0 | 0.92 | 2.1 | 7.2 | 16 | 1.09 | 106 |  | 1 | 1.0 |
| 0.4.0 | 917 | 0 | 0.99 | 2.5 | 8.1 | 18 | 1.07 | 103 |  | 1 | 1.4 |
| New | 769 | 0 | 1.11 | 3.6 | 9.7 | 26 | 0.86 | 129 |  | 1 | **15.2** |
| New | 720 | 0 | 1.20 | 3.9 | 12.5 | 22 | 0.85 | 128 |  | 1 | **14.0** |
| New | 787 | 0 | 1.07 | 3.4 | 12.2 | 28 | 0.86 | 133 |  | 1 | 2.6 |

## Takeovers

`drill takeovers --standbys --seed 8801 --head-start 15 --duration 45`, alone, on 12 cores and the disk. Every run had 12 takeovers for its 12 kills.

| Build | Rekeys a second | Missed | Median, ms | p99 | p99.9 | Longest | Nodes' cores | Median node, MB | Sync, ms | Generator's longest lag, ms | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 2,963 | **1,668** | 8.62 | 222.7 | 437.2 | 691 | 7.60 | 39 | 0.8 | 198 | 3.1 |
| 0.4.0 | 3,000 | 0 | 5.60 | 19.9 | 47.1 | 107 | 6.68 | 39 | 0.6 | 7 | 0.2 |
| 0.4.0 | 3,000 | 0 | 5.87 | 24.5 | 55.1 | 151 | 6.84 | 38 | 0.6 | 10 | 0.2 |
| New | 3,000 | 0 | 5.73 | 24.0 | 53.8 | 143 | 6.72 | 46 | 0.6 | 7 | 0.2 |
| New | 3,000 | 0 | 5.76 | 26.4 | 63.5 | 146 | 6.73 | 46 | 0.6 | 6 | 0.2 |
| New | 3,000 | **2** | 6.06 | 24.6 | 76.2 | 225 | 7.06 | 46 | 0.6 | 16 | 0.2 |

Of 0.4.0's misses 79 were refused, and the rest of both builds' were late. That run waited longest for the host, so it does not show that the new build misses fewer.

## Standbys and tokens

These two ran at once, on 16 cores each.

`drill steady --standbys --idempotent --head-start 25 --duration 20`, on the disk:

| Build | Rekeys a second | Missed | Median, ms | p99 | p99.9 | Longest | Nodes' cores | Median node, MB | Sync, ms | Generator's longest lag, ms | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 3,000 | 0 | 7.95 | 49.9 | 61.1 | 72 | 8.87 | 43 | 0.9 | 4 | **6.4** |
| 0.4.0 | 3,000 | 0 | 7.32 | 13.3 | 16.7 | 26 | 8.56 | 44 | 0.8 | 4 | 0.8 |
| 0.4.0 | 3,000 | 0 | 9.17 | 24.4 | 30.4 | 40 | 9.08 | 43 | 1.1 | 5 | **16.7** |
| New | 3,000 | 0 | 6.66 | 78.5 | 135.0 | 183 | 8.59 | 48 | 1.0 | 5 | 2.4 |
| New | 3,000 | 0 | 6.72 | 53.3 | 79.2 | 113 | 8.60 | 48 | 1.0 | 4 | 3.8 |
| New | 3,000 | 0 | 6.44 | 12.7 | 17.0 | 23 | 8.41 | 48 | 0.9 | 5 | 2.5 |

The long tails of the new build's first two runs were not traced.

The same with files in memory, and syncs of 5 ms:

| Build | Rekeys a second | Missed | Median, ms | p99 | p99.9 | Longest | Nodes' cores | Median node, MB | Sync, ms | Generator's longest lag, ms | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 3,000 | 0 | 26.86 | 47.5 | 65.7 | 77 | 7.47 | 43 | 5.1 | 28 | **6.4** |
| 0.4.0 | 3,000 | 0 | 26.38 | 39.6 | 49.1 | 64 | 7.12 | 42 | 5.1 | 24 | 0.8 |
| 0.4.0 | 3,000 | 0 | 27.36 | 45.2 | 57.4 | 70 | 7.72 | 43 | 5.1 | 24 | **16.7** |
| New | 3,000 | 0 | 14.73 | 42.0 | 57.7 | 67 | 8.59 | 48 | 5.1 | 25 | 2.4 |
| New | 3,000 | 0 | 14.65 | 29.4 | 40.1 | 47 | 8.58 | 48 | 5.1 | 20 | 3.8 |
| New | 3,000 | 0 | 14.61 | 21.5 | 28.4 | 33 | 8.59 | 48 | 5.1 | 14 | 2.5 |

## Flat out

`bench flat-out-2-hops --duration 10`, alone, on the disk:

| Build | Rekeys a second | Missed | Median, ms | p99 | p99.9 | Longest | Nodes' cores | Median node, MB | Sync, ms | Generator's longest lag, ms | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 31,806 | 0 | 7.30 | 19.7 | 25.0 | 34 | 4.27 | 179 | 0.4 | 4 | 0.0 |
| 0.4.0 | 32,305 | 0 | 7.08 | 20.4 | 26.2 | 30 | 4.41 | 167 | 0.3 | 5 | 0.0 |
| 0.4.0 | 31,628 | 0 | 7.25 | 20.0 | 24.4 | 38 | 4.33 | 182 | 0.4 | 4 | 0.0 |
| New | 27,973 | 0 | 8.46 | 20.0 | 26.8 | 30 | 4.18 | 177 | 0.4 | 4 | 0.0 |
| New | 27,993 | 0 | 8.46 | 19.4 | 24.4 | 28 | 4.14 | 173 | 0.4 | 4 | 0.0 |
| New | 29,888 | 0 | 7.84 | 18.9 | 24.3 | 29 | 4.14 | 174 | 0.4 | 7 | 0.0 |

## Beside `f181e46`

A second such machine ran `figures.sh steady flat_out` for `f181e46` and `bfc49af7` in the same way, and then `hub overload at_peak` for the new build only. `f181e46` has thin LTO, and its nodes ran at niceness 0.
Over whole runs the CPUs waited 0.2, 0.2 and 0.3 s for `f181e46`, and 1.2, 1.1 and 20 s for the new build.

By the medians, the new build takes **1.47** times the CPU on Tidewater, with **1.41** times the median wait, and gives **0.61** of the rate flat out.

`drill steady --head-start 25 --duration 30`, alone, on 8 cores and the disk:

| Build | Rekeys a second | Missed | Median, ms | p99 | p99.9 | Longest | Nodes' cores | Median node, MB | Sync, ms | Generator's longest lag, ms | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `f181e46` | 3,000 | 0 | 2.91 | 7.0 | 16.3 | 37 | 3.28 | 19 |  | 3 | 0.1 |
| `f181e46` | 3,000 | 0 | 2.85 | 5.9 | 8.7 | 14 | 3.18 | 19 |  | 4 | 0.1 |
| `f181e46` | 3,000 | 0 | 2.85 | 5.7 | 7.9 | 12 | 3.22 | 19 |  | 3 | 0.2 |
| New | 3,000 | 0 | 4.03 | 7.6 | 10.9 | 20 | 4.74 | 46 | 0.5 | 4 | 0.1 |
| New | 3,000 | 0 | 3.99 | 7.9 | 16.1 | 30 | 4.61 | 47 | 0.6 | 5 | 0.1 |
| New | 3,000 | 0 | 4.48 | 9.0 | 12.3 | 47 | 5.03 | 46 | 0.6 | 4 | 0.2 |

`bench flat-out-2-hops --duration 10`:

| Build | Rekeys a second | Missed | Median, ms | p99 | p99.9 | Longest | Nodes' cores | Median node, MB | Sync, ms | Generator's longest lag, ms | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `f181e46` | 48,200 | 0 | 4.97 | 11.2 | 16.1 | 25 | 5.61 | 144 |  | 0 | 0.1 |
| `f181e46` | 45,270 | 0 | 5.30 | 12.0 | 15.6 | 20 | 5.54 | 142 |  | 0 | 0.1 |
| `f181e46` | 42,441 | 0 | 5.67 | 12.5 | 17.6 | 23 | 5.56 | 136 |  | 0 | 0.1 |
| New | 29,445 | 0 | 8.04 | 18.6 | 23.4 | 27 | 4.29 | 169 | 0.4 | 4 | 0.0 |
| New | 27,794 | 0 | 8.53 | 20.1 | 26.6 | 42 | 4.20 | 171 | 0.4 | 6 | 0.1 |
| New | 24,885 | 0 | 9.49 | 21.6 | 26.2 | 30 | 4.33 | 172 | 0.4 | 6 | 0.6 |

## A hub

`bench hub --duration 10`, with files in memory, and the pairs that 20,000 open files allow. It was offered 14,000 rekeys a second on 2 cores, and 26,000 on 8. Those are not capacities, and no key had ended.

| Case | Rekeys a second | Missed | Median, ms | p99 | p99.9 | Longest | Nodes' cores | Median node, MB | Sync, ms | Generator's longest lag, ms | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 2 cores | 14,004 | 0 | 8.05 | 42.0 | 50.6 | 57 | 8.32 | 58 |  | 12 | 0.8 |
| 2 cores | 14,004 | 0 | 10.29 | 46.8 | 56.6 | 66 | 8.30 | 58 |  | 12 | 0.8 |
| 2 cores | 14,004 | 0 | 14.40 | 54.7 | 66.4 | 84 | 8.62 | 58 |  | 23 | **18.1** |
| 8 cores | 26,007 | 0 | 14.86 | 41.2 | 61.6 | 99 | 14.41 | 77 |  | 23 | 0.8 |
| 8 cores | 25,884 | **1,223** | 15.40 | 100.0 | 146.3 | 210 | 14.32 | 78 |  | 72 | 0.8 |
| 8 cores | 26,007 | 0 | 21.82 | 47.1 | 64.2 | 95 | 14.62 | 78 |  | 31 | **18.1** |

The busiest machine took 1.55, 1.57 and 1.61 cores of 2, and 2.60, 2.52 and 2.68 of 8. Of the misses, 1,220 were refused.

## Past capacity

These three ran at once, with files in memory. Each had 2 cores for its nodes and 8 for the rest, and first measured its own capacity. `bench overload --duration 10` offers twice that at its peak.

| | Without standbys | With them | Target |
|---|---|---|---|
| Capacity, rekeys a second | 16,661; 17,447; 13,166 | 15,196; 16,097; 13,634 | |
| Served in time, of that | 39%, 49%, 40% | 37%, 41%, 24% | 70%: **missed** |
| Calls over 200 ms | None | 9,492 of 254,915; 10,974 of 272,274; 12,206 of 219,361 | None: **missed** with standbys |
| Critical rekeys refused | None | 0, 0, **42** | None: **missed** with standbys |
| Takeovers | | None | None: met |

**`bench reconnect` failed every time: 4,014, 3,624 and 6,123 calls hung,** unanswered for a second, from the moment of reconnecting. Those were the only violations. Of 120,000 rekeys, 4,590, 3,871 and 12,682 failed, and 496, 690 and 3,070 were refused.
The counts are for all pairs, and do not tell those that reconnected from those that stayed.

| Case | Rekeys a second | Missed | Median, ms | p99 | p99.9 | Longest | Nodes' cores | Median node, MB | Sync, ms | Generator's longest lag, ms | Wait for the host, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `overload` | 7,285 | **135,465** | 17.36 | 169.1 | 191.6 | 200 | 1.80 | 255 |  | 15 | 0.1 |
| `overload` | 8,539 | **132,691** | 29.34 | 177.0 | 200.3 | 204 | 1.83 | 248 |  | 18 | 0.1 |
| `overload` | 5,772 | **106,896** | 21.97 | 129.5 | 151.7 | 161 | 1.79 | 243 |  | 6 | 1.2 |
| With standbys | 6,381 | **126,145** | 17.41 | 220.8 | 332.0 | 341 | 1.87 | 246 |  | 11 | 0.1 |
| With standbys | 7,039 | **130,827** | 16.99 | 190.2 | 262.9 | 380 | 1.91 | 254 |  | 7 | 0.1 |
| With standbys | 4,725 | **123,219** | 14.54 | 323.3 | 367.1 | 388 | 1.85 | 251 |  | 10 | 1.2 |
| `reconnect` | 5,629 | **7,416** | 4.12 | 1172.5 | 1818.6 | 2096 | 1.74 | 301 |  | 299 | 0.1 |
| `reconnect` | 5,650 | **7,002** | 3.88 | 1076.2 | 1758.2 | 2250 | 1.74 | 299 |  | 338 | 0.1 |
| `reconnect` | 5,150 | **17,008** | 13.54 | 1258.5 | 1872.9 | 2211 | 1.81 | 316 |  | 285 | 1.2 |

## Faults at 70% of the peak

[`takeover_at_peak.py`](takeover_at_peak.py), alone, on 16 cores and the disk, with standbys and tokens. The target is no miss, and it is **missed**. The CPUs waited 0.1, 0.1 and 0.2 s. The script does not print violations.
A cell has the rekeys missed, those of them that were refused, and the longest wait in ms. "Afterwards" is the 5 s that follow the fault's second.

| Capacity, rekeys a second | 28,895 | 28,465 | 23,586 |
|---|---|---|---|
| Asked | 525,896 | 518,074 | 429,274 |
| **In all** | 6,947 / 0 / 306 | 9,966 / 5,092 / 321 | 14,151 / 9,326 / 420 |
| Before any fault | 0 / 0 / 180 | 0 / 0 / 48 | 0 / 0 / 72 |
| The source's active machine is killed | 311 / 0 / 260 | 12 / 0 / 206 | 920 / 55 / 280 |
| Afterwards | 0 / 0 / 90 | 0 / 0 / 58 | 0 / 0 / 109 |
| The destination's is killed | 0 / 0 / 180 | 874 / 874 / 155 | 3,778 / 3,614 / 246 |
| Afterwards | 0 / 0 / 137 | 0 / 0 / 62 | 0 / 0 / 111 |
| The source's is paused | 6,620 / 0 / 306 | 586 / 0 / 242 | 7,628 / 4,030 / 420 |
| Afterwards | 0 / 0 / 170 | 0 / 0 / 75 | 0 / 0 / 65 |
| The destination's is paused | 16 / 0 / 219 | 3,959 / 87 / 321 | 198 / 0 / 241 |
| Afterwards | 0 / 0 / 138 | 4,535 / 4,131 / 293 | 1,627 / 1,627 / 164 |
