# Release 0.4.0, beside 0.3.0

By the medians of three runs, 0.4.0's nodes take 8% more CPU without standbys, 12% more with them, and 31% more with standbys and an `Idempotency-Key` on every call. The median wait rises by 0.2, 0.7 and 2.3 ms.
In each of those drills, every run of 0.4.0 took more CPU than any of 0.3.0. The median waits overlap only with standbys alone.

0.4.0's first run was bad: a lost site cost 29,640 rekeys, 1,494 calls hung, and the takeover drill ran out of files. Both releases failed the takeover drill every time.
Every violation in any run was a `hang`: a call that a running node did not answer.

## Method

Release builds of `39c58c8e` (0.3.0) and `b12095bd` (0.4.0) ran alternately, the older first, three times each, on an otherwise idle AMD EPYC virtual machine of 32 cores, whose host has other tenants. Later commits are not measured.
The limit on open files was raised to its hard limit, 20,000. Each run was these five drills in this order, each with `--json`:

```sh
taskset -c 0-7 keybraid drill steady --head-start 10 --duration 15
taskset -c 0-15 keybraid drill steady --standbys --head-start 10 --duration 15
taskset -c 0-15 keybraid drill steady --standbys --idempotent --head-start 10 --duration 15
keybraid drill lost-site --standbys --no-proxy --head-start 10 --duration 33
taskset -c 0-11 keybraid drill takeovers --standbys --seed 8801 --head-start 15 --duration 45
```

Each cell has the three runs in order.

| Over a run of about 205 s | 0.3.0 | 0.4.0 |
|---|---|---|
| CPU that the host measured, s | 1,518, 1,477, 1,514 | 1,634, 1,590, 1,619 |
| Wait for the host's CPUs, s | **31**, 1, 2 | **261**, 1, 2 |

Each release's worst results came in the run that waited longest for the host. So the host is the likely cause, but its wait is known only for whole runs, and the round was not repeated. It does not show which release bears a busy host better.

## No standbys, on 8 cores

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Missed, of 45,000 | 0, 0, 0 | **4**, 0, 0 |
| Median wait, ms | 2.81, 2.81, 2.91 | 3.28, 2.98, 3.00 |
| p99.9, ms | 38, 25, 19 | **152**, 45, 22 |
| Longest, ms | 75, 33, 38 | 230, 66, 42 |
| Nodes' CPU, cores | 4.13, 3.90, 4.19 | 4.57, 4.37, 4.44 |
| Median node, MB | 37, 37, 36 | 39, 39, 39 |
| Median sync, ms | 0.48, 0.47, 0.50 | 0.52, 0.49, 0.48 |
| Generator's longest lag, ms | 7, 12, 10 | 61, 14, 5 |

The four were late. No `steady` drill, here or below, had a violation or a takeover.

## Standbys, on 16 cores

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Missed, of 45,000 | 0, 0, 0 | 0, 0, 0 |
| Median wait, ms | 4.58, 4.66, 5.19 | 6.25, 5.05, 5.39 |
| p99.9, ms | 13, 14, 14 | 22, 14, 15 |
| Longest, ms | 17, 25, 18 | 30, 17, 21 |
| Nodes' CPU, cores | 6.88, 6.69, 7.33 | 8.03, 7.45, 7.69 |
| Median node, MB | 38, 38, 38 | 40, 40, 40 |
| Median sync, ms | 0.67, 0.63, 0.83 | 0.99, 0.72, 0.80 |
| Generator's longest lag, ms | 3, 3, 3 | 6, 3, 3 |

## Standbys and idempotent calls, on 16 cores

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Missed, of 45,000 | 0, 0, 0 | 0, 0, 0 |
| Median wait, ms | 4.61, 4.61, 4.96 | **7.83**, **6.95**, **6.46** |
| p99.9, ms | 12, 18, 13 | 23, 18, 17 |
| Longest, ms | 15, 29, 17 | 34, 29, 21 |
| Nodes' CPU, cores | 6.88, 6.75, 7.22 | **9.38**, **8.98**, **8.75** |
| Median node, MB | 39, 40, 40 | 42, 42, 42 |
| Median sync, ms | 0.68, 0.69, 0.75 | 0.94, 0.88, 0.80 |
| Generator's longest lag, ms | 4, 4, 4 | 4, 3, 4 |

## A lost site, on 32 cores

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Missed, of 99,000 | 0, 0, 0 | **29,640**, 0, 0 |
| Excused | 2,025, 2,017, 1,976 | 6,603, 2,032, 2,030 |
| Calls that hung | 0, 0, 0 | **1,494**, 0, 0 |
| Takeovers | 0, 0, 0 | **4**, 0, 0 |
| Median wait, ms | 5.10, 4.66, 4.99 | **15.5**, 5.11, 5.40 |
| p99.9, ms | 29, 23, 18 | **2,808**, 38, 32 |
| Longest, ms | 57, 36, 36 | 3,031, 48, 56 |
| Nodes' CPU, cores | 7.40, 6.88, 7.32 | 8.97, 7.53, 7.79 |
| Median node, MB | 39, 39, 39 | 42, 41, 41 |
| Median sync, ms | 0.65, 0.63, 0.68 | 2.46, 0.68, 0.76 |
| Generator's longest lag, ms | 21, 13, 11 | 1,139, 20, 17 |

## Takeovers, on 12 cores

This is [S797](../bugs/S797.md)'s drill. It kills 12 active machines.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Missed, of 135,000 | **50,857**, **5,681**, **4,812** | no report, **8,439**, **3,226** |
| Of those, late | 27,617, 5,038, 3,905 | no report, 5,748, 3,144 |
| Refused | 689, 252, 164 | no report, 290, 58 |
| Failed | 22,551, 391, 743 | no report, 2,401, 24 |
| Refused with `warming_up` | 17, 38, 28 | no report, 2, 0 |
| Calls that hung | **1,263**, **13**, **51** | no report, **90**, 0 |
| Takeovers | 13, 13, 12 | no report, 15, 12 |
| Median wait, ms | 22.5, 5.84, 5.84 | no report, 6.62, 6.73 |
| p99.9, ms | 2,619, 1,141, 1,349 | no report, 1,630, 643 |
| Longest, ms | 3,555, 1,791, 1,878 | no report, 2,327, 1,056 |
| Nodes' CPU, cores | 7.18, 6.59, 6.60 | no report, 7.00, 7.09 |
| Median node, MB | 41, 41, 39 | no report, 44, 41 |
| Median sync, ms | 0.88, 0.67, 0.66 | no report, 0.72, 0.72 |
| Generator's longest lag, ms | 1,352, 444, 532 | no report, 635, 260 |
| Rekeys that it began over 20 ms late | 33,153, 6,176, 4,592 | no report, 8,473, 4,634 |

The generator's lag is part of each wait, so these runs do not separate the nodes' share of the misses from the drill's own.
In the run with no report, the drill's proxy stopped with "Too many open files", and the drill exited with status 2. An [earlier run](fixes-beside-0.3.0.md) with some of the fixes also ran out of files. None of 0.3.0's six runs in the two comparisons did. That is untraced.

## Limits

No fix is measured alone, and no drill has a gateway. The whole `takeovers` drill, of 48 kills, was not run. There was no added delay on loopback, and a `steady` drill's p99.9 rests on its 45 slowest rekeys.
[Recorders and copies](recorders-and-copies.md) found smaller costs in CPU, but its baseline, `5a7ec097`, is 84 commits after `39c58c8e` and already has some of the fixes.
