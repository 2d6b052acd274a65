# The figures of release 0.5.0

**With standbys and tokens it is faster than 0.4.0, and without them slower.** `drill steady` missed nothing in any run, with standbys or without. The takeover drill missed 2 rekeys in one run of three. No run beside 0.4.0 had a violation.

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
