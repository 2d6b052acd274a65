# What a rekey costs

There were three aims: all of Tidewater on 2 cores with no miss, a TLS handshake for every call within 200 ms, and
50,000 rekeys/s through one pair of 4-core nodes with p99 under 10 ms. The second needs about 9 cores, so
it does not fit on 8, and the last is met in most runs. A fourth, first rekeys within 200 ms when every pair starts
cold, is met.

## Method

Every figure is from a release build on a 32-core AMD EPYC virtual machine that ran nothing else, with real syncs
(about 0.5 ms), mutual TLS and the history checked. Waits include the generator's timer, about 0.8 ms. Runs are short: a
head start of 14 to 24 s for Tidewater, and the durations given. "Shared" means that other cases ran at the same time
on other cores and the same disk. Two cores are two of the 32, so the kernel's own threads could run elsewhere.

## Against the baseline

`taskset -c 0-7 keybraid drill steady --head-start 20 --duration 12`, three times each, alternately. No rekey was missed.

| | `f181e46` | `b428bbf` |
|---|---|---|
| Nodes' CPU (cores) | 3.39, 3.70, 3.51 | 1.51, 1.58, 1.49 |
| Wait, p50 (ms) | 2.78, 2.97, 2.89 | 1.62, 1.65, 1.60 |
| Wait, p99.9 | 8.93, 13.42, 8.21 | 4.97, 5.01, 4.42 |
| First rekeys, longest | 11.7, 20.5, 10.0 | 4.4, 4.2, 6.7 |
| Median node (MB) | 19 | 21 |

Most of that gain is from [binding keys ahead](../decisions/binding-keys.md). The changes below moved the tails.

## The other cases

`keybraid bench`, three runs at `b428bbf`. None had a violation.

| Case | Missed | p99 (ms) | Longest (ms) | Cores: nodes + generator |
|---|---|---|---|---|
| `two-cores`, 14 s, shared | 0, 0, 0 | 14.7, 9.4, 18.9 | 35, 39, 81 | 1.31 + 0.26 |
| `handshakes`, 8 s, 16 cores | 0, 0, 0 | 15.4, 13.1, 14.9 | 32, 30, 43 | 5.84 + 4.31 |
| `slow-sync`, 14 s, shared | 0, 0, 0 | 3.0, 3.0, 3.2 | 24, 25, 25 | 1.51 + 0.32 |
| `cold`, 10 s, shared | **19, 56, 33** of 30,000 | 106, 141, 117 | 233, 255, 251 | 2.28 + 0.33 |
| `cold`, 10 s, alone | **422, 442, 89** | 235, 226, 133 | 404, 392, 278 | 2.31 + 0.35 |
| `50000-2-hops`, 20 s | 0, 0, 0 | **11.0, 10.1, 12.3** | 35, 58, 45 | 5.45 + 3.28 |

CPU is the median. On 2 cores the cluster was ready in 2.5 to 3.0 s. Just before that commit, one 4 s closed loop
reached 81,335 rekeys/s with p99 at 8.9 ms, and one `cold` run had no miss and a longest wait of 194 ms.

## A second round

`keybraid bench`, alternately, on the same kind of machine. Tidewater's cases had head starts of 22 to 27 s, lasted 4 to 10 s
and were shared. In the third run of each commit the machine's host was short of cores.

| | `5996cd2` | With jemalloc, remembered signatures and connections ahead |
|---|---|---|
| `cold`, longest first rekey (ms) | 186, 102, **477** | 13, 10, 15 |
| `handshakes`, 16 cores, nodes' cores | 5.09, 4.81, 5.46 | 4.34, 4.53, 4.46 |
| `handshakes`, 8 cores, missed of 12,000 | **3,222, 2,434, 8,276** | 0, **88**, **2,646** |
| The same, longest wait (ms) | 883, 784, 2,282 | 126, 307, 1,264 |
| `50000-2-hops`, p99 (ms) | **11.5**, 7.5, **10.6** | 9.1, 8.7, **1,063** |
| `steady`, p99.9 (ms) | 4.3, 3.6, 18.9 | 4.2, 3.7, 4.1 |
| `two-cores`, p99.9 (ms), no miss | 23, 9, 81 | 11, 11, 26 |
| `two-cores`, ready (s) | 2.5, 2.7, 2.6 | 3.2, 3.1, 4.4 |
| Median node (MB) | 21 | 23 |

In the run with a p99 of 1,063 ms, 916,735 rekeys were missed, and the machine's cores waited 148 s for the host's, against
0.5 s at most in a quiet run. Five more quiet runs of `50000-2-hops` had no miss. Their p99 was **11.3**, 9.3, 8.1, 9.6 and
8.7 ms, against **15.6, 12.8, 11.3, 13.2** and 9.7 at `5996cd2`.

After 400 s of `steady` on a shared machine, the median node held 28 MB against 26. Its private memory was 11.1 MB against
10.3. The rest is pages of the program, which all nodes share, and which vary by 2 MB between copies of one file.

## A cold start

In `cold`, 3,000 pairs ask for their first key within a second, with no `status` call. That second has 993 new stocks, 1,900
shipments and 40,000 writes to sockets, four times the usual number. It also had 929 handshakes between 632 pairs of nodes,
since half of the pairs dialled each other at once. The handshakes were only a fifth of the CPU, but most came in the first
400 ms, and a request waited for each. Once the cores were full, the 40 ms stall timer added 440 more shipments.

These ran on 5 cores of a shared machine, which is about as short of CPU as the slower machines were on 8:

| | Longest first rekey (ms) | Kept |
|---|---|---|
| As it was | 203 to 318, in eight runs | |
| The system's allocator | 211, 190 | No |
| jemalloc | 195 to 329, in six runs | For another reason |
| Also sending on whichever crossed connection opens first | 224 to 304, in eight runs | Yes: it keeps messages in order |
| Also without `SCHED_BATCH` | 342, 272, 243, 213 | No |
| A stock's first shipment never reserves | 199, 233 | No |
| Also a first lot of 224 bytes, not 64 | 173, 123 | No: it spends key on a guess |
| [Connections opened ahead of need](../decisions/daemon.md#connecting-ahead) | 70 to 116, in six runs | Yes |

## Slow refusals

In 170 s of `drill shortage`, the nodes gave 27,458 of 28,881 refusals within 0.5 ms. The other 5% first tried a shipment, and
were refused when a hop declined it. Five of those took over 4 ms. The two that passed 10 ms at the client had spent 9.5 ms
that way, at a moment when served rekeys were slow too. So a slow refusal is a round trip through other processes, one of
which was held up.

## Two cores

The profile is flat. A node wakes for about one request at a time, with cold caches. Of all the CPU, the nodes' main
threads take about 73%, their syncs 7%, folds 6% and the generator 13%. No function of Keybraid's own has 1%.
What could be changed was how the processes interrupt each other. These ran side by side for 14 s at `058f69b`, while
the heaviest cases ran on other cores:

| | Longest wait (ms) | Missed |
|---|---|---|
| Default scheduling | 73, 69, 278 | 0, 0, 88 |
| `SCHED_BATCH` | 23, 58, 129 | 0, 0, 0 |

On 8 cores it cost nothing (p99.9 of 4.4 ms against 5.0, one run each). `up`, `drill` and `demo` now set it for what
they start, and so does the generator. A node on a machine of its own does not.

## A handshake for every call

That is 6,000 handshakes a second, each with ML-KEM and two certificates. On 8 cores it collapses: at `058f69b`,
15,717 to 16,828 of 18,000 rekeys were missed, and calls hung for over 1 s. The two sides needed 11.5 cores, so the
case now has 16.

The profile showed the client making a P-384 key for every handshake. rustls sends a share for its first classical
group, and the default order puts P-384 there. With X25519 first, the generator fell from 5.08 cores (one run) to 4.31.

[Remembering the CA's signatures](../decisions/http-and-certificates.md#cheaper-handshakes) and jemalloc took the nodes from 5.1 cores to 4.5.
The generator needs 4.2, so 8 cores hold the case only on a fast machine.

## 50,000 rekeys a second

The rate was never the problem. p99 began at 104 to 135 ms (8 s runs, shared), and the history showed two causes.

**The start.** A new stream made the source ship and bind 32,768 keys as fast as it could, while requests waited.

| 7 to 8 s runs | p99 (ms) | Kept |
|---|---|---|
| As it was | 80 | |
| Stock ahead for all 1,000 pairs that called `status`, not 64 | 67 | Yes, only on fast links |
| Also mimalloc | 40 | Yes |
| Also bind 512 keys every 3 ms, and ship one large lot every 10 ms | 15.0 and 11.7; 10.0 with a 7 s head start | Yes |
| 3 threads in place of 4 | 133 | No |
| 2 threads | 1,035: saturated | No |
| 4 or 12 generator threads in place of 7 | 72 and 104 | No |

**A spike every 1.15 s,** which is the period of the store's fold. One run each:

| Rekeys over 10 ms, after the first 0.6 s | System allocator | mimalloc |
|---|---|---|
| As it was | 2.9% | 0.8% |
| Fold thread at nice 5 | 4.6% | 0.9% |
| Fold thread at nice 19 | 2.6% | |
| Fold every 200 ms | 4.1% | 0.9% |
| Fold every 200 ms at nice 5 | 2.0% | |

Neither priority nor period helped beyond the noise, so the fold is unchanged. mimalloc had [been
rejected](../decisions/daemon.md) on a busy machine. Without huge pages it costs a Tidewater node 1 to 2 MB, and on 2 cores it made no
difference to CPU (1.12 and 1.23 cores against 1.14 and 1.24).

A timeline of each core then showed the cause. A fold frees tens of megabytes. Once a second mimalloc gave freed memory back
to the kernel, on a thread that was serving requests, and that took 10 to 15 ms. Three runs of 10 s each:

| | p99 (ms) | Nodes' cores | Median node (MB) | Kept |
|---|---|---|---|---|
| mimalloc | 14.0, 10.8, 12.1 | 5.88, 5.54, 5.46 | 167 to 179 | |
| mimalloc, never giving memory back | 9.5, 9.8, 12.9 | 5.36, 5.23, 5.49 | 260 to 279 | No |
| jemalloc, which does it on a thread of its own | 8.9, 9.0, 10.0 | 5.07, 5.26, 5.27 | 185 to 197 | Yes |

On a shared machine, giving memory back at once was worse (p99 of 8.0 and 8.1 ms against 6.5 and 6.7). Taking the end nodes
off `SCHED_BATCH`, or putting their folds on `SCHED_IDLE`, made no difference beyond the noise.

The median node on these 20 Mbit/s links holds 168 to 186 MB. Folding every 200 ms saved 20 to 40 MB of that. The rest
was not traced.

## An hour

At `67ac28d` the median node ended an hour of `steady` at 34 MB, against 29.6 on a build from before mimalloc. The connections
opened ahead account for about 0.5 MB of the rise. The rest was not traced; jemalloc and the larger program are the suspects. So the
changes that brought first rekeys and the 50,000 case within their targets came with a miss of the one for memory.

It was traced later, without waiting an hour. Each node's private memory was read beside its `status`. Between the 6th and 12th minutes of
`steady` at `57f07a3`, the average node gained 2.2 MB while its link reserves gained 1.9. A reserve is kept in memory as well as on disk,
holds 600 s of its link's rate, and under load fills only from the surplus, which takes most of the hour. With no load it fills in ten
minutes, so ten idle minutes and then `keybraid load steady` give the final state. Medians, in MB, on a shared machine:

| | Program's pages | Private | Of which reserves | In all |
|---|---|---|---|---|
| `keybraidd` at `cd09889`, after 2 minutes of load | 13.8 | 17.3 | 8.0 | 31.1 |
| The same after 30 minutes; the kernel had dropped some pages | 13.0 | 17.9 | 7.7 | 30.9 |
| `e7df923` with fat optimisation and `tcache_max:1024`, after 9 minutes | 12.2 | 16.8 | 7.9 | 29.0 |

The last is what the package now does. The first run had 1,111 late rekeys of 5,400,000, with up to 50 other processes runnable on its 32 cores; the
last had none. The median's private memory crept up by 0.6 MB in that half hour, and the mean's by 0.2. The whole `keybraid` program has 16 to 19 MB
of pages, so a drill's nodes stay over the target.

| Also tried, for 72 s each | Private (MB) | Nodes' cores | Kept |
|---|---|---|---|
| As it was | 8.9 | 1.23 | |
| One arena | 8.9 | 1.23 | No |
| One arena, and freed pages returned at once | 8.4 | 1.25 | No: returning at once had lengthened a busy node's waits |
| Also no thread caches | 6.8 | 1.39 | No |
| `tcache_max:1024` | 8.1 | 1.25 | Yes. Flat out, a rekey cost 75 to 78 µs either way. |

Keeping reserves on disk alone would save 9 MB. It was not built: key thaws on the word of an end that has held it in memory all along.

## The fixes of 0.2.0

[L31](../bugs/L31.md) put a sync in each reply, and [L33](../bugs/L33.md) and [W5](../bugs/W5.md) added memos. The question was whether Tidewater still keeps its 200 ms on eight quiet cores. It does:
no run below had a miss, a refusal or a violation. These are release builds on an idle 32-core machine, with the commits taking turns. A 4 kB append synced in 0.2 to 0.3 ms, and 0.4 at p99.

| On 8 cores | Commit | Median (ms) | p99.9 | Longest | Nodes' cores |
|---|---|---|---|---|---|
| `drill steady --head-start 20 --duration 30` | `9f647e8` | 1.58, 1.64, 1.62 | 3.9, 4.4, 4.3 | 7, 9, 9 | 1.46, 1.63, 1.59 |
| | `bfda8bf` | 2.71, 3.17, 3.03 | 5.9, 6.8, 6.6 | 8, 10, 11 | 2.86, 3.38, 3.23 |
| With `--standbys` | `9f647e8` | 1.90, 1.89, 1.85 | 5.3, 5.3, 4.7 | 9, 9, 8 | 3.06, 3.02, 2.80 |
| | `bfda8bf` | 5.86, 7.96, 6.43 | 23, 52, 41 | 37, 80, 89 | 5.60, 5.92, 5.79 |
| `demo` | `9f647e8` | 1.62 | 4.1 | 37 | 1.64 |
| | `bfda8bf` | 2.75, 2.93, 3.40 | 5.9, 6.5, 11.6 | 47, 43, 80 | 2.94, 3.24, 3.79 |

On another such machine, `a710eb5`, which had most of the fixes but not these three, took 2.56 cores for `steady` against 1.70, with a median of 1.88 ms against 1.65. No fix was measured by itself.

| `demo` at `d30e6f6` | Median (ms) | p99.9 | Longest | Nodes' cores |
|---|---|---|---|---|
| 6 cores, full load | 2.79, 2.93, 2.80 | 9.3, 23, 7.5 | 67, 81, 50 | 2.94, 3.05, 2.92 |
| 2 cores, a tenth | 2.78, 3.15, 3.01 | 43, 40, 24 | 197, 125, 113 | 0.60, 0.70, 0.66 |
| 2 cores, a fifth, built with that value in `LOADS` | 3.06, 3.14, 3.19 | 32, 36, 40 | 150, 143, 134 | 0.92, 0.93, 0.94 |

On two cores the longest wait did not fall with the load, and once came within 4 ms of a miss. The takeover is the suspect, but that was not traced.

| `bench four-cores --duration 5` | Commit | Rekeys/s | Nodes' CPU for a rekey (µs) |
|---|---|---|---|
| Without standbys | `9f647e8` | 47,044, 43,019, 46,220 | 73, 83, 77 |
| | `d30e6f6` | 30,767, 32,294, 31,229 | 98, 94, 100 |
| With them | `9f647e8` | 39,493, 39,034, 35,550 | 85, 90, 100 |
| | `d30e6f6` | 21,853, 21,450, 23,354 | 135, 137, 128 |

The share of the bound was not measured again. Nor were slow disks, calls with an `Idempotency-Key`, or pairs within one node.

### With the later fixes

The same method, on another 32-core machine. A sync took 0.4 to 0.9 ms. No run in the first two tables had a miss or a violation.

| On 8 cores | Commit | Median (ms) | p99.9 | Longest | Nodes' cores |
|---|---|---|---|---|---|
| `drill steady --head-start 20 --duration 30` | `9f647e8` | 1.56, 1.68, 1.70 | 4.0, 4.8, 4.8 | 7, 11, 9 | 1.42, 1.84, 1.90 |
| | `30f0bb2` | 3.55, 3.41, 3.27 | 7.9, 7.7, 7.3 | 12, 12, 10 | 4.27, 4.10, 3.95 |
| With `--standbys` | `9f647e8` | 1.85, 2.12, 1.89 | 4.8, 7.7, 5.6 | 8, 18, 8 | 2.80, 3.69, 3.06 |
| | `30f0bb2` | 12.11, 12.91, 7.58 | 52, 76, 32 | 78, 106, 48 | 6.38, 6.34, 6.16 |

| `bench four-cores --duration 5` | Commit | Rekeys/s | Nodes' CPU for a rekey (µs) |
|---|---|---|---|
| Without standbys | `9f647e8` | 34,791, 34,236, 41,306 | 101, 106, 86 |
| | `30f0bb2` | 23,884, 20,632, 25,922 | 134, 156, 123 |
| With them | `9f647e8` | 29,517, 29,487, 35,198 | 119, 119, 101 |
| | `30f0bb2` | 15,036, 13,499, 17,308 | 202, 216, 170 |

`9f647e8` is slower here than above, so only figures of one table compare. `demo` was not run again.

The drills were first run on a machine whose host was busy for part of the time, and were repeated for that reason. These are those runs in order, each of 90,000 rekeys, as without standbys; with them.
Every run with misses had about two of its eight cores taken, and those with standbys had needless takeovers. Their verdicts on violations were not kept.

| Commit | Cores lost to other work | Sync (ms) | Not served in time | p99.9 (ms) | Nodes' cores |
|---|---|---|---|---|---|
| `9f647e8` | 0.0; 0.0 | 0.4; 0.5 | 0; 0 | 3.9; 5.1 | 1.41; 2.99 |
| `0c7430d` | 2.3; 1.9 | 3.1; 3.2 | 56,040; 43,179 | Not kept | 3.83; 4.89 |
| `9f647e8` | 2.4; 2.2 | 2.2; 2.0 | 22,721; 33,819 | Not kept | 2.53; 3.95 |
| `0c7430d` | 2.0; 0.7 | 2.4; 1.0 | 10,611; 0 | 710; 61 | 4.09; 5.65 |
| `9f647e8` | 0.0; 0.2 | 0.4; 0.5 | 0; 0 | 4.3; 4.9 | 1.56; 2.93 |
| `0c7430d` | 0.0; 0.4 | 0.5; 0.6 | 0; 0 | 7.7; 17 | 3.74; 5.40 |

### With nearly all the fixes

The same method, for `b68aaba`, on another idle 32-core machine. These are all the runs that were made, in order, and none had a miss, a refusal or a violation. No drill had a takeover.
One round of a commit's two drills and two benchmarks took about 130 s. In it the machine's CPUs waited for the host's for 0.27, 0.29 and 0.25 s in all at `9f647e8`, and 0.27, 0.35 and 0.32 s at `b68aaba`.

| On 8 cores | Commit | Median (ms) | p99.9 | Longest | Nodes' cores | Sync (ms) |
|---|---|---|---|---|---|---|
| `drill steady --head-start 20 --duration 30` | `9f647e8` | 1.63, 1.65, 1.68 | 4.0, 4.5, 4.8 | 6, 7, 10 | 1.60, 1.73, 1.88 | 0.47, 0.52, 0.55 |
| | `b68aaba` | 3.14, 3.60, 3.27 | 8.3, 9.4, 7.4 | 14, 18, 10 | 3.92, 4.45, 4.10 | 0.50, 0.56, 0.50 |
| With `--standbys` | `9f647e8` | 1.88, 1.92, 1.96 | 5.1, 7.2, 5.5 | 9, 15, 9 | 3.00, 3.12, 3.24 | 0.50, 0.51, 0.52 |
| | `b68aaba` | 8.34, 9.89, 6.95 | 39, 63, 39 | 72, 114, 62 | 6.03, 6.23, 5.87 | 0.60, 0.71, 0.64 |

| `bench four-cores --duration 5` | Commit | Rekeys/s | Nodes' CPU for a rekey (µs) |
|---|---|---|---|
| Without standbys | `9f647e8` | 46,353, 40,695, 38,386 | 75, 87, 91 |
| | `b68aaba` | 27,123, 26,024, 27,674 | 115, 123, 113 |
| With them | `9f647e8` | 37,941, 36,255, 28,668 | 91, 97, 120 |
| | `b68aaba` | 16,640, 14,577, 16,384 | 178, 204, 181 |

`demo` ran afterwards on a fresh machine, on two cores and then on eight. Each such round took 170 s, in which the CPUs waited for 0.25, 0.72 and 0.28 s. Every run had just the one takeover that it asks for.
In the third on two cores, one key went over a single path. `9f647e8` was not run there.

| `demo` at `b68aaba` | Median (ms) | p99.9 | Longest | Nodes' cores | Sync (ms) |
|---|---|---|---|---|---|
| 2 cores, a fiftieth of the load | 3.11, 3.00, 3.19 | 24, 26, 52 | 54, 57, 111 | 0.45, 0.43, 0.46 | 0.39, 0.34, 0.39 |
| 8 cores, all of it | 3.12, 3.50, 3.19 | 7.8, 34, 37 | 69, 104, 69 | 3.86, 4.37, 3.99 | 0.49, 0.54, 0.49 |

On eight cores, two runs of three have three times the worst p99.9 of `bfda8bf`. That was not traced. The fixes after `b68aaba`, such as [A52](../bugs/A52.md), were not measured.
