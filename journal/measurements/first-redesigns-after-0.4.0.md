# The first redesigns after 0.4.0, beside 0.4.0

**The new build is slower than 0.4.0 in most of these cases, and worse at takeovers.** No change was timed alone, and no cause was traced.

| Case | 0.4.0 | New | Quiet runs, of 0.4.0 and the new |
|---|---|---|---|
| Tidewater on 8 cores: nodes' cores | 4.44 to 4.60 | **5.41 to 5.72** | 3 and 3 |
| Its median wait, ms | 3.4 to 3.5 | **5.8 to 7.1** | 3 and 3 |
| Tidewater on 4 cores: missed, of 90,000 | 721 to 1,117 | **1,396 to 3,242** | 3 and 3 |
| Takeovers on a busy disk: missed, of 135,000 | 5,796, and twice no report | **18,830 to 53,654** | 1 and 3 |
| Takeovers alone: missed, of 75,000 | 0 and 1,318 | **10,999** | 2 and 1 |
| `four-cores`, rekeys a second | 26,699 and 27,139 | **22,574** | 2 and 1, nearly quiet |
| That with standbys and tokens | 11,334 and 12,625 | 14,527 | 2 and 1, nearly quiet |
| Median wait at 5 and 10 ms syncs, ms | 26 and 49 | 26 and 50 | 2 and 1, nearly quiet |

The last four rows rest on one run of the new build, and need repeating. Every violation was a `hang`, in a takeover drill: a call that a running node did not answer.

## Method

The builds ran alternately, the older first, three times each and with no warm-up, on an otherwise idle 32-core virtual machine (AMD EPYC) whose host has other tenants. Each comparison had a fresh machine.
The older is `e6b9ed0f` (0.4.0). The new is `fb0d8f3a` in the first comparison and `03396cca` in the second. Later commits are not measured.

```sh
CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release --bin keybraid --bin keybraidd
ulimit -n "$(ulimit -Hn)"  # 20,000
```

Each cell has the three runs in order. "Wait for the host" is how long the machine's CPUs, added together, waited for the host's. For a part of a run it is the steal time in `/proc/stat`.

## First comparison: `fb0d8f3a`

All files were on one disk.

```sh
taskset -c 0-11 keybraid drill takeovers --standbys --seed 8801 --head-start 15 --duration 45 --json &
taskset -c 12-23 keybraid drill steady --standbys --idempotent --head-start 10 --duration 40 --json &
wait
taskset -c 0-3 keybraid drill steady --head-start 10 --duration 30 --json &
taskset -c 8-15 keybraid drill steady --head-start 10 --duration 30 --json &
wait
```

| Whole run | 0.4.0 | New |
|---|---|---|
| Length, s | 102, 114, 102 | 117, 117, 117 |
| CPU that the host measured, s | 1,003; 1,481; 1,034 | 1,629; 1,607; 1,552 |
| Wait for the host, s | 0.38, 1.17, 0.42 | 1.03, 1.52, 0.50 |
| Of that, in the last two drills | 0.12, 0.11, 0.09 | 0.10, 0.11, 0.10 |

| No standbys, on 8 cores | 0.4.0 | New |
|---|---|---|
| Missed, of 90,000 | 0, 0, 0 | 0, 0, 0 |
| Median wait, ms | 3.40, 3.47, 3.47 | 7.14, 6.32, 5.80 |
| p99.9, ms | 31, 57, 36 | 61, 55, 48 |
| Longest, ms | 61, 111, 56 | 111, 94, 82 |
| Nodes' CPU, cores | 4.44, 4.53, 4.60 | 5.72, 5.58, 5.41 |
| Median node, MB | 43, 43, 43 | 52, 52, 52 |
| Median sync, ms | 0.62, 0.62, 0.64 | 0.91, 0.81, 0.91 |
| Generator's longest lag, ms | 12, 14, 9 | 20, 15, 14 |

| No standbys, on 4 cores | 0.4.0 | New |
|---|---|---|
| Missed, of 90,000 | 1,056; 1,117; 721 | 3,242; 1,396; 1,628 |
| Of those, refused | 75, 137, 10 | 1, 138, 1 |
| Failed | 0, 0, 0 | 4, 0, 0 |
| Median wait, ms | 19.0, 31.4, 22.4 | 33.1, 29.8, 25.1 |
| p99.9, ms | 329, 331, 299 | 863, 344, 477 |
| Longest, ms | 422, 491, 420 | 1,014; 475; 617 |
| Nodes' CPU, cores | 3.31, 3.18, 3.22 | 3.55, 3.53, 3.59 |
| Median sync, ms | 0.65, 0.67, 0.63 | 1.06, 0.96, 1.13 |
| Generator's longest lag, ms | 129, 158, 151 | 410, 108, 229 |

**Running the two drills with standbys at once was a mistake.** Their cores were apart, but their disk was not: a sync took 9 to 12 ms while both ran.
0.4.0's takeover drill ran out of open files in its first and third runs, which left the other drill the disk. So only its second run compares with the new build's.

| Takeovers, on 12 cores | 0.4.0, second run | New |
|---|---|---|
| Lines with "Too many open files" | 1 | 0, 0, 0 |
| Missed, of 135,000 | 5,796 | 53,462; 53,654; 18,830 |
| Of those, late | 5,577 | 10,397; 6,586; 4,761 |
| Refused | 207 | 3,672; 8,844; 2,459 |
| Failed | 12 | 39,393; 38,224; 11,610 |
| Calls that hung | 0 | 6,240; 5,746; 1,774 |
| Takeovers, for 12 kills | 13 | 26, 18, 18 |
| Median wait, ms | 45.1 | 65.8, 63.0, 46.6 |
| p99.9, ms | 793 | 3,951; 4,049; 2,984 |
| Longest, ms | 1,062 | 4,658; 5,264; 4,226 |
| Longest after the first kill, ms | 1,000 | 4,339; 4,949; 378 |
| Longest after the last, ms | 172 | 96, 70, 66 |
| Nodes' CPU, cores | 7.41 | 7.94, 8.12, 7.48 |
| Median sync, ms | 9.2 | 11.1, 11.4, 9.8 |
| Generator's longest lag, ms | 311 | 1,778; 1,851; 1,688 |

Each of the new build's runs recovered. In its third, no wait passed 378 ms from the first kill on, so **the calls hung in the first 10 s, before any fault.** Its first two were worst at the start too.

| Standbys and tokens, on 12 cores | 0.4.0 | New |
|---|---|---|
| Median sync, ms | 0.73, 9.6, 0.83 | 12.0, 11.9, 10.4 |
| Missed, of 120,000 | 0; 1,027; 0 | 2,511; 1,505; 586 |
| Takeovers, with no fault | 0, 4, 0 | 13, 11, 6 |
| Median wait, ms | 6.65, 64.7, 8.04 | 86.3, 87.3, 70.1 |
| p99.9, ms | 42, 283, 62 | 440, 344, 268 |
| Longest, ms | 76; 1,000; 100 | 1,000 in each |
| Nodes' CPU, cores | 8.24, 8.65, 8.55 | 8.85, 8.77, 8.51 |
| Generator's longest lag, ms | 12, 93, 20 | 104, 140, 81 |

## Second comparison: `03396cca`

0.4.0's `bench` cannot send tokens. So in both builds the case `skip` was replaced by `tokens`, which is `four-cores` with `--idempotent`.
`slow5.so` and `slow10.so` are the benchmark's `slow_sync.c`, built with `-DSYNC_MS=5` and `10`.

```sh
export TMPDIR=/dev/shm
taskset -c 0-7 keybraid bench four-cores --duration 90 &
taskset -c 8-15 keybraid bench tokens --standbys --duration 90 &
for ms in 5 10; do
  LD_PRELOAD=$PWD/slow$ms.so taskset -c 16-31 \
    keybraid drill steady --standbys --idempotent --head-start 12 --duration 20 --json
done
wait
unset TMPDIR
taskset -c 0-11 keybraid drill takeovers --standbys --seed 8801 --head-start 15 --duration 25 --json
```

**The host starved 0.4.0's third run, and the new build's second and third.** Nothing is concluded from those, whose figures are in brackets.

| Whole run | 0.4.0 | New |
|---|---|---|
| Length, s | 142, 142, 145 | 144, 151, 184 |
| CPU that the host measured, s | 1,670; 1,699; 1,685 | 1,783; 1,847; 1,972 |
| Wait for the host, s | 0.96, 0.84, **9.32** | 3.06, **65.8, 462** |
| Of that, in the takeover drill | 0.13, 0.15, **2.34** | 0.11, **26.9, 264** |

| `four-cores` | 0.4.0 | New |
|---|---|---|
| Rekeys a second | 26,699; 27,139; (24,220) | 22,574; (21,921); (17,199) |
| Missed | 0, 0, (0) | 0, (0), (0) |
| Median wait, ms | 9.1, 9.0, (10.1) | 10.9, (10.7), (13.0) |
| p99.9, ms | 28, 23, (24) | 25, (38), (57) |
| Nodes' CPU, cores | 3.25, 3.23, (3.07) | 3.00, (3.04), (2.71) |
| Median node, MB | 172, 178, (161) | 191, (190), (185) |

| That with standbys and tokens | 0.4.0 | New |
|---|---|---|
| Rekeys a second | 11,334; 12,625; (11,652) | 14,527; (13,465); (10,893) |
| Missed | 0, 0, (0) | 0, (0), (7, all refused) |
| Median wait, ms | 19.6, 17.6, (19.0) | 15.7, (15.8), (19.7) |
| p99.9, ms | 92, 83, (82) | 57, (73), (89) |
| Nodes' CPU, cores | 2.63, 2.70, (2.73) | 2.95, (2.90), (2.65) |
| Median node, MB | 965; 1,076; (1,044) | 622, (621), (423) |

| Tidewater with standbys and tokens, on 16 cores | 0.4.0 | New |
|---|---|---|
| 5 ms syncs: missed, of 60,000 | 0, 0, (0) | 0, (0), (0) |
| Median wait, ms | 26.1, 26.2, (26.1) | 26.3, (26.4), (26.4) |
| p99.9, ms | 44, 44, (43) | 43, (45), (44) |
| Nodes' CPU, cores | 7.24, 7.35, (7.26) | 7.62, (7.69), (7.58) |
| 10 ms syncs: missed | 0, 0, (0) | 0, (0), (192) |
| Median wait, ms | 49.3, 49.3, (49.3) | 49.7, (49.5), (66.9) |
| p99.9, ms | 81, 81, (79) | 81, (80), (217) |
| Nodes' CPU, cores | 6.57, 6.40, (6.40) | 7.00, (6.80), (8.88) |

A rekey takes about five syncs in both. The new build lacks the order of commits by receipts, which is kept as a patch.

| Takeovers alone, on 12 cores | 0.4.0 | New |
|---|---|---|
| Missed, of 75,000 | 0; 1,318; (10,053) | 10,999; (38,744); (72,768) |
| Of those, late | 0; 1,271; (2,889) | 9,385; (8,815); (248) |
| Refused | 0, 45, (234) | 824; (1,828); (6,098) |
| Failed | 0; 2; (6,930) | 790; (28,101); (66,422) |
| Calls that hung | 0, 0, (724) | 7; (4,315); (12,757) |
| Takeovers | 5, 5, (7) | 5, (6), (1) |
| Median wait, ms | 5.96, 7.33, (6.08) | 7.40; (218); (2,247) |
| p99.9, ms | 70; 346; (2,859) | 1,223; (4,329); (8,757) |
| Longest, ms | 160; 1,000; (3,626) | 1,519; (5,124); (10,338) |
| Nodes' CPU, cores | 6.74, 7.34, (6.94) | 7.43, (8.01), (7.15) |
| Median sync, ms | 0.67, 0.76, (0.59) | 0.67, (0.77), (2.22) |
| Generator's longest lag, ms | 10; 121; (1,262) | 487; (2,114); (4,850) |

In the new build's quiet run every miss came after the first kill, and calls hung between 13.6 and 19.0 s. In its starved runs they began to hang at 1.5 s, before any fault.

## Limits

The drill itself changed between the builds, so these compare two generators and proxies as well as two nodes. The generator's lag is part of each wait.
Drills that ran at once shared the memory's bandwidth. With files in memory, `four-cores` pays for no sync. There was no added delay on loopback.
