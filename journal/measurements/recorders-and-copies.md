# What recorders and copies cost, beside 0.3.0

With standbys and an `Idempotency-Key` on every call, the median wait rose from about 5.2 to 7.6 ms, p99.9 more than doubled, and the nodes took about a fifth more CPU.
With standbys alone, the median rose by 0.4 to 0.8 ms and CPU by 4 to 7%, which is within 0.3.0's own range. Without standbys, no cost in time or CPU shows.
All that rests on two rounds of three. In the third the host was short of CPU, and both builds missed rekeys. No drill had a violation.

## Method

Release builds of `5a7ec097` (0.3.0) and `40b849d5` ran alternately, the older first, three times each, on an otherwise idle AMD EPYC virtual machine of 32 cores, whose host has other tenants.
The limit on open files was raised to its hard limit, 20,000. Each run was these four drills in this order, each with `--head-start 10 --json`:

```sh
taskset -c 0-7 keybraid drill steady --duration 15
keybraid drill steady --standbys --duration 15
keybraid drill steady --standbys --idempotent --duration 15
keybraid drill lost-site --standbys --no-proxy --duration 33
```

Each cell has the three runs in order.

| Over a run of about 140 s | 0.3.0 | With the fixes |
|---|---|---|
| CPU that the host measured, s | 973, 956, 1,055 | 1,027, 1,004, 1,171 |
| Wait for the host's CPUs, s | 4, 2, **247** | 8, 4, **407** |

The four drills that failed were consecutive: 0.3.0's last, and the next three, with the fixes. In each, syncs were slow and the generator fell behind, by up to 134 to 379 ms. In the others it lagged by at most 20 ms.
So the host is the likely cause, but its wait is known only for whole runs, and the round was not repeated. It does not show which build bears a busy host better.

## No standbys, on 8 cores

| | 0.3.0 | With the fixes |
|---|---|---|
| Missed, of 45,000 | 0, 0, 0 | 0, 0, **366** |
| Median wait, ms | 2.93, 3.02, 2.83 | 3.22, 2.75, **12.8** |
| p99.9, ms | 21, 35, 16 | 46, 12, **283** |
| Longest, ms | 34, 56, 23 | 69, 21, 396 |
| Nodes' CPU, cores | 4.27, 4.44, 4.05 | 4.59, 4.04, 5.03 |
| Median node, MB | 38, 37, 38 | 38, 38, 38 |
| All disks at the end, MB | 185, 185, 185 | 191, 191, 190 |
| Median sync, ms | 0.48, 0.49, 0.47 | 0.52, 0.46, 1.14 |

## Standbys

| | 0.3.0 | With the fixes |
|---|---|---|
| Missed, of 45,000 | 0, 0, 0 | 0, 0, **3,534** |
| Median wait, ms | 4.66, 4.81, 5.68 | 5.41, 5.17, **26.0** |
| p99.9, ms | 13, 13, 39 | 16, 16, **581** |
| Longest, ms | 19, 26, 55 | 24, 25, 1,000 |
| Nodes' CPU, cores | 7.00, 7.19, 7.84 | 7.52, 7.46, 9.89 |
| Median node, MB | 40, 39, 39 | 39, 39, 41 |
| All disks at the end, MB | 339, 338, 337 | 338, 337, 337 |
| Median sync, ms | 0.59, 0.63, 0.79 | 0.81, 0.73, 4.75 |
| Takeovers | 0, 0, 0 | 0, 0, **4** |

## Standbys and idempotent calls

| | 0.3.0 | With the fixes |
|---|---|---|
| Missed, of 45,000 | 0, 0, 0 | 0, 0, **18,344** |
| Median wait, ms | 5.28, 5.06, 5.26 | **7.44**, **7.70**, **105** |
| p99.9, ms | 21, 13, 16 | **50**, **33**, **1,024** |
| Longest, ms | 29, 20, 25 | 66, 44, 1,382 |
| Nodes' CPU, cores | 7.69, 7.51, 7.64 | **9.11**, **9.35**, **12.14** |
| Median node, MB | 40, 40, 41 | 41, 41, 42 |
| All disks at the end, MB | 369, 369, 368 | 383, 382, 384 |
| Median sync, ms | 0.72, 0.68, 0.74 | 0.90, 0.90, 8.29 |
| Takeovers | 0, 0, 0 | 0, 0, **3** |

## A lost site

| | 0.3.0 | With the fixes |
|---|---|---|
| Missed, of 99,000 | 0, 0, **2,242** | 0, 0, 0 |
| Excused | 2,051, 1,985, 2,026 | 2,011, 1,999, 1,972 |
| From the loss to the last refused rekey, s | 3.9, 3.8, 3.9 | 3.9, 3.9, 3.8 |
| Median wait, ms | 5.28, 4.92, **20.3** | 5.35, 5.31, 6.76 |
| p99.9, ms | 23, 29, **491** | 23, 32, 49 |
| Longest, ms | 44, 51, 1,000 | 46, 52, 82 |
| Nodes' CPU, cores | 7.61, 7.35, 9.55 | 7.74, 7.66, 8.49 |
| Median node, MB | 40, 41, 41 | 41, 41, 41 |
| All disks at the end, MB | 366, 366, 367 | 367, 369, 366 |
| Median sync, ms | 0.68, 0.64, 3.44 | 0.76, 0.70, 0.99 |
| Takeovers | 0, 0, **2** | 0, 0, 0 |

No fix is measured alone. The drills ran on loopback with no added delay, so a round trip to a distant recorder would cost more. They are too short to show how far the copies grow, and a `steady` drill's p99.9 rests on its 45 slowest rekeys.
