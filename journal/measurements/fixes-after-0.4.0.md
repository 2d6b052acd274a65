# The fixes after 0.4.0, beside 0.4.0

**The host was busy in 11 of these 12 runs, so they do not settle what the fixes cost.** No fix was timed alone.

- One pair of drills had a quiet host on both sides: `steady` with no standbys, in the second comparison's third round. The nodes took 5.04 cores where 0.4.0's took 4.77, or 6% more, and the median wait was 3.72 ms where it had been 3.35. Neither missed a rekey. That is one pair, with no range.
- **The takeover drill still fails on a quiet host.** In the one quiet run, the fixed build missed 10,055 of 135,000 rekeys, and 129 calls hung. Its other two runs were far worse.
- 0.4.0's takeover drill ran out of open files in all three runs, and the fixed one in none ([T1494](../bugs/T1494.md)).

No `steady` drill had a violation. Every violation in a takeover drill was a `hang`: a call that a running node did not answer.

## Method

Release builds ran alternately, the older first, three times each and with no warm-up, on an otherwise idle 32-core virtual machine (AMD EPYC) whose host has other tenants. Each comparison had a fresh machine.
The older is `e6b9ed0f` (0.4.0). The fixed build is `0a202e7e` in the first comparison and `f1fd96c3` in the second. Later commits are not measured.

```sh
cargo build --release --locked -p keybraid -p keybraid-node
ulimit -n "$(ulimit -Hn)"  # 20,000
taskset -c 0-7 keybraid drill steady --head-start 10 --duration 15 --json
taskset -c 0-15 keybraid drill steady --standbys --idempotent --head-start 10 --duration 15 --json
# In the second comparison only:
taskset -c 0-11 keybraid drill takeovers --standbys --seed 8801 --head-start 15 --duration 45 --json
```

The second comparison repeats the `steady` drills because the first had misses. Each cell has the three runs in order.

"Wait for the host" is how long the machine's CPUs, added together, waited for the host's. [The last comparison's](release-0.4.0.md) quiet runs waited 1 or 2 s in 205 s.
The second comparison also has it for each drill, from the steal time in `/proc/stat`.

## First comparison: `0a202e7e`

Every run was starved, so nothing is concluded from these.

| Whole run | 0.4.0 | Fixed |
|---|---|---|
| Length, s | 62, 62, 61 | 62, 62, 63 |
| CPU that the host measured, s | 432, 406, 407 | 436, 438, 444 |
| Wait for the host, s | **33.1, 30.5, 7.4** | **70.7, 18.6, 35.5** |

| No standbys, on 8 cores | 0.4.0 | Fixed |
|---|---|---|
| Missed, of 45,000 | 3,327, 11,109, 3,103 | 52, 7, 5,212 |
| Median wait, ms | 10.9, 46.5, 3.64 | 8.35, 5.63, 23.9 |
| p99.9, ms | 1,080, 1,618, 654 | 203, 167, 1,212 |
| Longest, ms | 1,210, 1,780, 774 | 295, 228, 1,288 |
| Nodes' CPU, cores | 5.14, 5.08, 4.54 | 5.49, 5.36, 5.59 |
| Median node, MB | 39, 39, 38 | 41, 41, 41 |
| Median sync, ms | 0.63, 1.45, 0.54 | 0.63, 0.60, 0.74 |
| Generator's longest lag, ms | 399, 786, 410 | 66, 69, 524 |

| Standbys and idempotent calls, on 16 cores | 0.4.0 | Fixed |
|---|---|---|
| Missed, of 45,000 | 4,323, 2,151, 0 | 9,696, 150, 4,028 |
| Takeovers, with no fault | 2, 0, 0 | 1, 1, 0 |
| Median wait, ms | 8.63, 7.50, 7.86 | 49.3, 8.37, 16.9 |
| p99.9, ms | 841, 906, 54 | 1,407, 221, 1,479 |
| Longest, ms | 959, 979, 67 | 1,488, 288, 1,530 |
| Nodes' CPU, cores | 9.36, 9.03, 9.19 | 9.70, 9.84, 9.99 |
| Median node, MB | 42, 42, 42 | 44, 44, 44 |
| Median sync, ms | 1.05, 0.99, 0.97 | 2.68, 1.03, 1.32 |
| Generator's longest lag, ms | 496, 489, 5 | 815, 84, 905 |

## Second comparison: `f1fd96c3`

Only the fixed build's third run was quiet throughout. Two of 0.4.0's runs ended early, so the totals do not compare.

| Whole run | 0.4.0 | Fixed |
|---|---|---|
| Length, s | 71, 129, 85 | 130, 133, 129 |
| CPU that the host measured, s | 499, 1,041, 558 | 1,057, 1,127, 992 |
| Wait for the host, s | **8.0, 22.2, 4.5** | **56.3, 18.3**, 0.3 |

| No standbys, on 8 cores | 0.4.0 | Fixed |
|---|---|---|
| Wait for the host, s | **2.66, 2.05**, 0.08 | **2.46, 1.45**, 0.04 |
| Missed, of 45,000 | 0, 0, 0 | 323, 77, 0 |
| Median wait, ms | 3.80, 4.72, 3.35 | 7.20, 12.1, 3.72 |
| p99.9, ms | 65, 128, 65 | 272, 217, 74 |
| Longest, ms | 119, 182, 125 | 369, 299, 133 |
| Nodes' CPU, cores | 4.96, 4.92, 4.77 | 5.49, 5.54, 5.04 |
| Median node, MB | 38, 38, 39 | 41, 41, 41 |
| Median sync, ms | 0.58, 0.60, 0.50 | 0.61, 0.65, 0.47 |
| Generator's longest lag, ms | 18, 54, 29 | 126, 61, 15 |

In the first two rounds the fixed build missed rekeys and 0.4.0 did not, after like waits for the host. Whether it has less to spare on 8 cores is an open question.

| Standbys and idempotent calls, on 16 cores | 0.4.0 | Fixed |
|---|---|---|
| Wait for the host, s | **4.34, 10.6, 1.95** | **5.73, 11.6**, 0.05 |
| Missed, of 45,000 | 0, 4,316, 0 | 651, 1,078, 0 |
| Takeovers, with no fault | 0, 2, 0 | 0, 2, 0 |
| Median wait, ms | 7.10, 8.97, 7.58 | 7.85, 8.41, 5.79 |
| p99.9, ms | 59, 783, 40 | 289, 426, 56 |
| Longest, ms | 84, 1,000, 58 | 346, 1,000, 66 |
| Nodes' CPU, cores | 9.02, 9.86, 9.67 | 9.70, 9.68, 8.41 |
| Median node, MB | 42, 42, 43 | 43, 44, 43 |
| Median sync, ms | 0.89, 1.14, 0.87 | 0.95, 1.12, 0.63 |
| Generator's longest lag, ms | 14, 297, 9 | 137, 178, 3 |

0.4.0 had no quiet run of this drill, so the third round shows no gain.

| Takeovers, on 12 cores | 0.4.0 | Fixed |
|---|---|---|
| Wait for the host, s | **1.02, 9.56, 2.46** | **48.1, 5.29**, 0.18 |
| Exit status | 2, 1, 2 | 1, 1, 1 |
| Lines with "Too many open files" | 4, 96, 1 | 0, 0, 0 |
| Missed, of 135,000 | no report, 48,821, no report | 39,921, 84,393, **10,055** |
| Of those, late | 13,140 | 29,999, 25,482, 4,056 |
| Refused | 317 | 1,091, 6,344, 1,659 |
| Failed | 35,364 | 8,831, 52,567, 4,340 |
| Calls that hung | 4,418 | 25, 5,375, **129** |
| Takeovers, for 12 kills | 14 | 15, 22, 12 |
| Median wait, ms | 39.0 | 45.0, 620, 6.31 |
| p99.9, ms | 3,574 | 2,279, 5,087, 2,041 |
| Longest, ms | 4,848 | 2,956, 6,205, 2,681 |
| Nodes' CPU, cores | 7.62 | 7.44, 7.97, 7.02 |
| Generator's CPU, cores | 1.84, with the proxy | 0.52, 0.51, 0.49 |
| Proxy's CPU, cores | | 1.28, 1.41, 1.33 |
| Median node, MB | 41 | 47, 49, 48 |
| Median sync, ms | 0.81 | 0.97, 0.76, 0.64 |
| Generator's longest lag, ms | 1,688 | 860, 2,671, 791 |
| Rekeys that it began over 20 ms late | 22,386 | 37,891, 38,372, 5,990 |
| Of those, late or failed | 13,361 | 26,726, 28,985, 4,315 |

A lone figure for 0.4.0 is its second run's. The fixed build's busiest seconds, in cores:

| Run | At, s | Nodes | Proxy | Generator | Link simulator | All, of 12 |
|---|---|---|---|---|---|---|
| 1 | 39 | 8.28 | 1.53 | 0.51 | 0.02 | 10.3 |
| 2 | 29 | 8.64 | 1.56 | 0.53 | 0.05 | 10.8 |
| 3 | 44 | 8.76 | 1.64 | 0.49 | 0.05 | 10.9 |

Every takeover report notes that the generator fell behind. Its lag is part of each wait, so these runs do not separate the nodes' share of the misses from the drill's own.
0.4.0's also notes that the limit on open files left some applications one connection. The fixed build's second notes that 13 pairs could not connect ahead of time, because a node was catching up.
That run was the worst of all, although the first waited nine times as long for the host. It is untraced.

The quiet run is worse than 0.4.0's two quiet runs in [the last comparison](release-0.4.0.md), which missed 8,439 and 3,226, with 90 and 0 calls hung. Those ran on another machine, with the proxy inside the generator.

## What L1260 cost in the simulator

[L1260](../bugs/L1260.md) makes a reply wait for its recorder's sync. On Tidewater's `steady`, with no standbys and syncs of 0.5 ms, each rekey took 3.81 syncs where it had taken 2.13, and 7.67 messages where it had taken 5.56. The median wait rose from 1.40 to 2.14 ms.
A site whose standby is in step pays nothing. Those figures are from [the decision](../decisions/copying-the-trail.md), and were not taken again. The runs here cannot say how much of any difference is that fix's.

## Limits

The drill itself changed between the builds, so the takeover drills compare two proxies as well as two nodes. No drill has a gateway or a lost site, and there was no added delay on loopback.
A `steady` drill's p99.9 rests on its 45 slowest rekeys. Both comparisons need repeating on a quiet host.
