# What a rekey costs

There were three aims: all of Tidewater on 2 cores with no miss, a TLS handshake for every call within 200 ms, and
50,000 rekeys/s through one pair of 4-core nodes with p99 under 10 ms. The last was missed by up to 2.3 ms, and the
second needs 16 cores. First rekeys also miss 200 ms when every pair starts cold at once.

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

Most of that gain is from [binding keys ahead](binding-keys.md). The changes below moved the tails.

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

In `cold`, 3,000 pairs ask for their first key within a second, with no `status` call. The generator itself fell behind
on up to 1,093 rekeys, which suggests that the 8 cores are saturated for that moment. It was not profiled. A run at
`fafab8d` had a longest wait of 117 ms, so a later change, perhaps `SCHED_BATCH` or the allocator, may have made it worse.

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
case now has 16. It has not been run on 8 since, and would still not fit.

The profile showed the client making a P-384 key for every handshake. rustls sends a share for its first classical
group, and the default order puts P-384 there. With X25519 first, the generator fell from 5.08 cores (one run) to 4.31.

Session resumption was not built. It would save the signatures but not the key exchange, and would do nothing for a
client that starts afresh each time.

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

**A spike every 1.15 s,** which is the period of the store's fold. This remains. One run each:

| Rekeys over 10 ms, after the first 0.6 s | System allocator | mimalloc |
|---|---|---|
| As it was | 2.9% | 0.8% |
| Fold thread at nice 5 | 4.6% | 0.9% |
| Fold thread at nice 19 | 2.6% | |
| Fold every 200 ms | 4.1% | 0.9% |
| Fold every 200 ms at nice 5 | 2.0% | |

Neither priority nor period helped beyond the noise, so the fold is unchanged. mimalloc had [been
rejected](daemon.md) on a busy machine. Without huge pages it costs a Tidewater node 1 to 2 MB, and on 2 cores it made no
difference to CPU (1.12 and 1.23 cores against 1.14 and 1.24).

The median node on these 20 Mbit/s links holds 168 to 186 MB. Folding every 200 ms saved 20 to 40 MB of that. The rest
was not traced.
