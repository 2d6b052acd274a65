# Baseline

Commit `f181e46` is the baseline: the first at which the full `steady` drill was seen to pass on 8 cores, and
`keybraid demo` with it. It binds each key at both nodes on request, which takes a round trip and syncs.

```sh
cargo build --release -p keybraid
taskset -c 24-31 target/release/keybraid drill steady --json
```

The machine was a 32-core AMD EPYC virtual machine with ext4 on a virtual disk. It was shared: builds and other
clusters kept 23 more cores busy and used the same disk. The drill ran at `nice -n -15`. The tail of the waits
therefore says as much about the neighbours as about Keybraid.

| `steady`, 300 s after a 60 s head start | |
|---|---|
| Rekeys | 900,000 asked and served; no miss, no violation, no single-path key |
| Wait, p50 / p99 / p99.9 / longest | 2.9 / 24 / 77 / 149 ms, of which the generator's timer is 0.8 ms at p50 |
| First rekeys, p50 / longest | 34 / 149 ms |
| Link bits burnt per 256-bit key | 769, from the nodes' counters, stock still held included |
| CPU | nodes 2.70 cores (0.9 ms a rekey; the busiest 0.17), link simulator 0.02, generator and checker 0.28 |
| Memory | median node 25 MB, largest 36 MB; link simulator 21 MB; generator and checker 169 MB |
| Disk | all nodes together grew from 92 to 348 MB |
| Ready | 0.7 s, issuing 6,000 certificates included |

The demo took 83 s on the same 8 cores, and served all its 180,000 rekeys.

## What did not hold

- An earlier run, at `8ac17ed` and at normal priority, missed 56,328 rekeys (6.3%). Other work was running on its
  cores (the load average passed 60), and the generator itself was over 20 ms late on 15,011 rekeys. A disk that
  stalls makes this design refuse keys, since every rekey waits for syncs at both ends.
- On 2 cores the baseline is saturated: 31,952 of 45,000 rekeys were missed in 15 s, with a median wait of 261 ms.

## Where the CPU went

At `8ac17ed`, a rekey cost 2.0 syncs, 4.5 messages between nodes, about 33 system calls and 18 context switches.
The kernel had 56% of the nodes' time: `fdatasync` 16%, `epoll_wait` 12% and `writev` 12%. No function of Keybraid's
own had 1%. So the way to 2 cores is fewer wake-ups and syncs, not faster code.

## Beside `67ac28d`

The two commits ran in turn, three times each with no warm-up, on a fresh 32-core AMD EPYC virtual machine
(family 25) with ext4 on a virtual disk. It ran nothing else. Each cell is the median of the three runs, with their
range. Neither commit had a violation. `67ac28d` missed no rekey in any run.

A ratio is given only where the medians differ by more than either range. "Apart" means that they do not, but that
every run of `67ac28d` beat every run of the baseline.

| Case | Figure | `f181e46` | `67ac28d` | Ratio of medians |
|---|---|---|---|---|
| `steady` | Missed, of 60,000 | 0 | 0 | |
| | p50 wait (ms) | 2.80 (2.75 to 2.86) | 1.53 (1.51 to 1.62) | 0.55 |
| | p99.9 wait (ms) | 8.1 (7.7 to 8.5) | 5.4 (4.3 to 5.5) | 0.67 |
| | Longest wait (ms) | 12.8 (12.6 to 14.6) | 9.1 (6.4 to 10.9) | Apart |
| | Cores used by nodes | 3.19 (3.19 to 3.26) | 1.73 (1.65 to 2.10) | 0.54 |
| | Median node (MB) | 19.2 (19.1 to 19.2) | 22.5 (22.4 to 22.5) | **1.17, worse** |
| `cold` | Missed, of 15,000 | 0 (0 to 5) | 0 | |
| | Longest wait (ms) | 182 (158 to 217) | 11.7 (10.7 to 12.4) | 0.06 |
| `handshakes` | Missed, of 30,000 | 0 (0 to 33) | 0 | |
| | p50 wait (ms) | 10.3 (9.8 to 11.9) | 5.1 (5.0 to 5.2) | 0.49 |
| | Longest wait (ms) | 156 (151 to 253) | 21.4 (20.8 to 22.1) | 0.14 |
| `slow-sync` | Missed, of 30,000 | 0 | 0 | |
| | p50 wait (ms) | 36.5 (36.4 to 36.6) | 1.56 (1.52 to 1.57) | 0.04 |
| | p99 wait (ms) | 43.3 (42.9 to 43.5) | 17.2 (16.0 to 17.4) | 0.40 |
| | Longest wait (ms) | 47.9 (47.1 to 48.4) | 30.9 (25.2 to 48.6) | No gain shown |
| `two-cores` | Missed, of 45,000 | 2,864 (2,341 to 27,435) | 0 | Apart |
| | p50 wait (ms) | 64 (50 to 246) | 2.09 (1.96 to 2.20) | Apart |
| | p99.9 wait (ms) | 512 (402 to 1,040) | 25 (13 to 32) | Apart |
| | Cores used by nodes | 1.65 (1.60 to 1.71) | 1.23 (1.17 to 1.26) | 0.75 |
| `50000-2-hops` | Missed, of 400,000 | 0 (0 to 100) | 0 | |
| | p50 wait (ms) | 9.1 (9.0 to 26.0) | 1.95 (1.82 to 2.18) | Apart |
| | p99 wait (ms) | 66 (62 to 149) | 8.9 (7.4 to **17.4**) | Apart |
| | Median node (MB) | 182 (177 to 184) | 198 (195 to 209) | **1.09, worse** |
| `flat-out-2-hops` | Rekeys/s | 49,333 (48,634 to 51,468) | 91,358 (91,173 to 101,386) | 1.85 |
| | p99 wait (ms) | 11.7 (11.3 to 11.9) | 7.3 (7.2 to 7.5) | 0.62 |
| | Median node (MB) | 153 (152 to 153) | 239 (195 to 276) | **1.57, worse** |
| `one-client-2-hops` | p50 wait (ms) | 1.18 (1.08 to 1.32) | 0.330 (0.318 to 0.343) | 0.28 |

At 50,000 rekeys a second, one run of the three had a p99 over the target of 10 ms. Each commit was driven by its
own load generator, so a gain includes any in the generator. The runs are short, and say nothing of rare stalls.

The baseline's `bench` has no `--head-start`, and gives `handshakes` 8 cores where `67ac28d` gives it 16. So the five
Tidewater cases ran on both commits as the drills that `bench` would start at `67ac28d`:

```sh
cargo build --release -p keybraid
cc -shared -fPIC -DSYNC_MS=10 -o slow.so crates/lab/drill/src/bench/slow_sync.c
drill="target/release/keybraid drill steady --json"
taskset -c 0-7 $drill --head-start 15 --duration 20                            # steady
taskset -c 0-7 $drill --head-start 15 --duration 5 --cold                      # cold
taskset -c 0-15 $drill --head-start 15 --duration 10 --handshake-per-call      # handshakes
LD_PRELOAD=$PWD/slow.so taskset -c 0-7 $drill --head-start 15 --duration 10    # slow-sync
taskset -c 0-1 $drill --head-start 20 --duration 15                            # two-cores
for case in 50000 flat-out one-client; do
    target/release/keybraid bench $case-2-hops --duration 8 --reports reports
done
```

## Every scenario

`keybraid drill SCENARIO`, at full length, with each commit in turn on one 8-core machine that ran nothing else. `saturation` had a
machine for each commit. No run had a violation. Waits are in ms, as p50 / p99.9 / longest, and each cell gives the baseline first.

| Scenario | Missed | Baseline's waits | `67ac28d`'s waits | Nodes' cores | Median node, MB |
|---|---|---|---|---|---|
| `steady` | 0, 0 | 2.2 / 6.5 / 25 | 1.3 / 2.9 / 11 | 2.7, 1.1 | 23, 27 |
| `steady` again | 0, 0 | 2.1 / 5.8 / 13 | 1.3 / 2.7 / 6 | 2.5, 1.1 | 23, 27 |
| `steady` on 2 cores | 252,011, 0 | 135 / 643 / 943 | 1.4 / 9.5 / 40 | 1.6, 0.6 | 23, 28 |
| `saturation --load 1.24` | 0, 0 | 1.9 / 4.9 / 24 | 1.3 / 2.6 / 7 | 2.3, 1.0 | 25, 29 |
| `busy-link-dies` | 0, 0 | 2.3 / 7.6 / 85 | 1.3 / 2.8 / 6 | 2.5, 1.1 | 25, 30 |
| `slow-links` | 0, 0 | 2.3 / 7.5 / 37 | 1.3 / 2.7 / 13 | 2.6, 0.9 | 24, 30 |
| `lumpy` | 0, 0 | 1.9 / 4.9 / 13 | 1.2 / 2.5 / 8 | 2.1, 0.7 | 24, 28 |
| `shortage` | 55, 0 | 1.9 / 4.9 / 28 | 1.2 / 3.9 / 11 | 1.9, 0.8 | 25, 29 |
| `crashes` | 0, 0 | 2.0 / 7.3 / 191 | 1.2 / 2.5 / 150 | 2.1, 0.7 | 24, 28 |
| `tampering` | 0, 0 | 2.3 / 6.1 / 15 | 1.3 / 2.6 / 9 | 2.7, 0.9 | 24, 28 |

Two things got worse. A node holds 4 to 5 MB more. And in `shortage` the worst pair of sites gets 59% of its share where it got 78%,
which is [the price](../decisions/routing.md#recovery) of recovering in 3.1 s and not 6.5. `crashes` also served 4 keys over one path, marked, against none.

The baseline chose its ports among those that these machines give to outgoing connections, and often could not start. It was started
again until it did. For `tampering` it failed 13 times, so that run was on 8 cores of another machine. A third `steady` was not retried.

## Beside 0.1.0, with standbys built

`f181e46`, `57f07a3` and `2a4988b` ran in turn, three times, on one 8-core virtual machine for each row.

| | `f181e46` | `57f07a3` | `2a4988b` |
|---|---|---|---|
| `bench flat-out-2-hops --duration 8`, thousands of rekeys/s | 46, 33, 36 | 75, 56, 58 | 57, 54, 49 |
| `drill steady --duration 45`, p99.9 in ms | Did not start: its ports clashed | 2.7, 2.7, 2.8 | 2.7, 2.7, 2.9 |
| The same, nodes' cores | | 1.29, 1.15, 1.19 | 1.17, 1.18, 1.30 |
| The same, median node in MB | | 27 | 31 |

So Tidewater's waits and CPU are as they were, a node holds 4 MB more, and the most that two nodes can serve has fallen by about 8%.
At `67ac28d` the longest waits after the faults of `crashes` were 5, 31, 92, 150, 4, 3 and 14 ms. They are now 8, 59, 44, 58, 6, 3 and 58.

## Beside both, after the overload work

`f181e46`, `57f07a3` and `4816927` ran in turn, three times, on one slow 8-core virtual machine.

| | `f181e46` | `57f07a3` | `4816927` |
|---|---|---|---|
| `bench flat-out-2-hops --duration 6`, thousands of rekeys/s | 30, 25, 27 | 50, 44, 45 | 45, 46, 40 |
| `drill steady --duration 25 --head-start 15`, p99.9 in ms | No report, 77, 42 | 13.9, 9.8, 9.8 | 4.8, 9.2, 8.3 |
| The same, nodes' cores | 3.8, 3.8 | 2.9, 2.6, 2.6 | 2.4, 2.6, 2.9 |

On 32 cores, `57f07a3` served 94,000 to 97,000 rekeys/s flat out on 7.0 cores, and `73e5025` 82,000 to 92,000 on 6.3. So the top rate is still about 5% under
that of 0.1.0, and each core does a little more. On another such machine, `f181e46` served 37,000 to 39,000 and the same new code 72,000 to 79,000. The median node of `steady` holds 27 MB, against 23. `simulate` takes nearly twice as long as at `57f07a3`.
`simulate shortage --duration 240` refuses 19,530 against 23,436, but the stricter judge calls 34 of them misses, since the run ends 34 s after the key runs out.

`demo` on two cores of that machine missed 3,005 and 3,778 with no violation. Side by side, `7c3bf81` missed 137,942 and 166,514, with over 3,600 violations each.
