# Beside 0.2.0, a cheaper build, and a lost site

Two comparisons ran, each on a fresh and otherwise idle 32-core AMD EPYC virtual machine. The two builds took turns, three times each, with no warm-up. Each was made by
`cargo build --release -p keybraid --bin keybraid`. These are all the runs, in order. None had a violation, a shed rekey or a takeover. The wire was not recorded, so the use of pad was not checked.

The runs are short, so the first rekeys are an eighth to a fifth of each `steady`. Its tails and cores do not compare with those of [longer runs](node-cost.md#with-nearly-all-the-fixes).

## Beside 0.2.0

Release 0.2.0 is `ece3a7b`. In each round of 71 s, the machine's CPUs waited for the host's for at most 0.4 s.

| `bench steady --head-start 10 --duration 8`, on 8 cores | Commit | Missed, of 24,000 | Median (ms) | p99.9 | Longest | Nodes' cores | Sync (ms) |
|---|---|---|---|---|---|---|---|
| Without standbys | `ece3a7b` | 0, 0, 0 | 3.44, 3.11, 3.01 | 41, 34, 18 | 56, 45, 33 | 4.56, 4.13, 4.05 | 0.54, 0.49, 0.47 |
| | `b786e1e6` | 0, 0, 0 | 2.77, 2.84, 2.86 | 18, 20, 14 | 26, 27, 26 | 4.10, 4.32, 4.18 | 0.49, 0.49, 0.47 |
| `--standbys` | `ece3a7b` | **496**, 0, **3** | 11.96, 7.58, 8.46 | 337, 78, 155 | 418, 104, 224 | 6.19, 6.14, 6.13 | 0.74, 0.63, 0.70 |
| | `b786e1e6` | 0, 0, **492** | 6.04, 7.13, 9.57 | 79, 75, 345 | 98, 117, 442 | 5.88, 5.96, 6.24 | 0.62, 0.65, 0.75 |

Of the 496, four were refused as `overloaded`. Of the 492, three were, and two as `catching_up`.

| `bench` | Commit | Rekeys/s | Median (ms) | p99.9 | Nodes' cores |
|---|---|---|---|---|---|
| `four-cores --duration 3` | `ece3a7b` | 23,184, 25,154, 28,133 | 10.3, 9.5, 8.5 | 34, 40, 29 | 3.20, 3.16, 3.10 |
| | `b786e1e6` | 28,819, 29,211, 28,865 | 8.3, 8.1, 8.0 | 29, 22, 36 | 3.10, 3.14, 3.17 |
| The same with `--standbys` | `ece3a7b` | 16,104, 16,997, 16,764 | 14.3, 13.8, 14.0 | 45, 50, 38 | 2.98, 2.92, 2.94 |
| | `b786e1e6` | 20,717, 21,142, 21,946 | 11.0, 10.9, 10.2 | 37, 45, 34 | 2.98, 2.90, 3.00 |
| `idempotent --duration 2` | `ece3a7b` | 804, 924, 852 | 2.08, 1.87, 2.00 | 20, 26, 29 | 1.18, 1.23, 1.26 |
| | `b786e1e6` | 1,048, 962, 976 | 1.62, 1.70, 1.69 | 15, 14, 34 | 1.45, 1.42, 1.43 |

None of those missed a rekey. `idempotent` has two clients, so it measures waits and not capacity.

| Median over that of 0.2.0 | Goal | Result |
|---|---|---|
| Tidewater's cores; with standbys | 0.7; 0.7 | **1.01; 0.97**, both within the noise |
| `four-cores`; with standbys | 1.5; 2 | **1.15; 1.26**. The first gain is less than the spread of 0.2.0's runs, though every run is faster than all of them. |
| `idempotent` | Half of that gain | 1.15 |

## A cheaper build

"Quick" is `55896a3f` with [the second profile](../decisions/quick-build.md). In each round of 72 s, the CPUs waited for the host's for 2.2, 0.7 and 0.8 s without it, and 3.2, 0.4 and 8.2 s with it.

| | `55896a3f` | Quick |
|---|---|---|
| One build: CPU (s); wall time (s); program (MB) | 1,710; 145; 44.1 | 1,014; 158; 49.2 |
| `bench four-cores --duration 3`: rekeys/s, with no miss | 23,985, 23,638, 27,510 | 21,743, 25,834, 31,020 |
| Its p99.9 (ms) | 44, 28, 23 | 29, 33, 29 |
| `bench steady --head-start 5 --duration 5`: missed, of 15,000 | **297, 309**, 0 | 0, **29, 1** |
| Of those, refused as `overloaded` | 4, 21, 0 | 0, 1, 0 |
| Its median (ms) | 15.3, 6.7, 4.6 | 3.7, 6.5, 5.3 |
| Its p99.9 | 278, 278, 128 | 113, 212, 134 |
| Its longest | 307, 319, 152 | 132, 264, 207 |
| Its nodes' cores | 5.94, 5.47, 5.47 | 5.07, 5.67, 5.25 |

**Those misses were not traced.** The likely cause is that stocks were still starting after so short a head start. But the machine and the commit also differ from the first comparison, so a regression is not ruled out.

On the first machine, `ece3a7b` built in 1,328 s of CPU and 120 s, and `b786e1e6` in 1,763 and 158. Two earlier comparisons were at `262fbe66`, whose own profile took 1,579 and 1,860 s of CPU:

| Profile | Build's CPU (s) | `four-cores`, thousand rekeys/s | The release profile beside it |
|---|---|---|---|
| No LTO, one codegen unit, five cold crates at `opt-level = 1` | 1,027 | 20.9, 25.9, 25.4 | 23.0, 24.2, 25.8 |
| Quick | 858 | 18.7, 24.6, 23.6 | 15.6, 21.9, 26.9 |

## A lost site

`drill lost-site --standbys --no-proxy --head-start 10 --duration 33` ran in the second comparison's rounds, on all 32 cores. Both machines of Tidewater's busiest site are destroyed at 20 s, under 3,000 rekeys a second.
Only the head start and the tail are shorter than the scenario's.

| Of 99,000 rekeys | `55896a3f` | Quick |
|---|---|---|
| Until all 520 of its pairs had rekeyed (s) | 4.8, 5.1, 5.0 | 4.7, 5.0, 4.9 |
| Their rekeys refused or failed meanwhile, which are excused | 1,967, 2,123, 2,026 | 1,931, 2,060, 2,016 |
| Their later rekeys not served in time | 0, 0, 0 | 0, 0, 0 |
| Other pairs' rekeys not served in time, counted in the history | 0, 0, 0 | 0, 0, 0 |
| Median wait (ms) | 6.0, 6.0, 6.4 | 6.4, 4.8, 5.7 |
| p99.9 | 27, 40, 93 | 44, 20, 54 |
| Longest | 42, 67, 113 | 86, 44, 119 |
| Nodes' cores | 8.3, 8.3, 8.6 | 8.9, 7.3, 8.0 |
| Rekeys that the generator began over 20 ms late | 0, 19, 638 | 0, 0, 0 |

No key was marked as a possible repeat. A key that is never collected would have been a violation. The runs end 13 s after the loss, so they do not show whether the remaining links can carry that load for long.
