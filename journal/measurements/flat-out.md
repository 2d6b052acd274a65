# More rekeys from a core

The aim was 1.25 times as many rekeys a core as `7c3bf81` flat out, with and without standbys. **At first it was not reliably reached,** and [a second round](#a-second-round) reached it only with standbys. Over twelve
runs the median gain is 1.21 either way, and runs of one program differ by as much. The last four gave 1.28, and 1.17 with standbys.

## The problem

A profile of `keybraid bench four-cores` gave a third of the nodes' time to the kernel's TCP, a seventh to hyper, and an eighth to the store's
threads. Apart from the kernel's wake-ups, no function had over 4%. Most of the hot instructions were loads and atomic counts, so the time
seems to go on memory that another core had last. The virtual machines had no counters with which to confirm that.

## What was changed

| Change | Share of the profile, before and after |
|---|---|
| A loop on `httparse` in place of hyper, sharing the client's buffer and chunk reader | Hidden at first: the queue for overload and a `TCP_INFO` call for each reply arrived with it, and the three together gained nothing |
| Keys stored 64 to a page, and audit entries folded without being rebuilt | The folding thread's own code, 5.6% and 1.6% |
| No wipe of an empty secret. With AVX-512, even a store of no bytes to no address is slow. | `memset`, 1.8% and 0.3% |
| No `TCP_INFO` for a master's reply, or within 15 ms of the last reply on that connection | `getsockopt` had 1.6% |
| Pairs found by hash | Too small to see |

A page is named by its keys' serials, so no key needs to remember where it is. Erasures wait for the next tick, or the two-client case with
an `Idempotency-Key` would rewrite a page in every commit. Pages of 8,192-bit keys raised the p99 wait from 17 to 27 ms, so keys over 1,024 bits
have records of their own, and it is 18 ms.

The last release cannot start from a page. With pages forced on, its machine took over and served 0 of 18 waiting keys. So a partner says whether
it reads them, and the node rewrites every key alone while one does not. It then served 18 of 18, in each direction.

The fault search first took any copy of a key's bytes in its page as the key. An old disk can hold them under the ID from before a renumbering,
and 5 seeds of 600 failed wrongly.

## A runtime for each thread

In tokio's shared runtime a connection changes cores twice a request, and two threads were 6 to 16% cheaper than four. So `a805e84` gave the
engine one thread and kept each connection on one of three others. It was no clear gain. Under overload one thread's line grew to 250 ms while
another's was empty, and it was removed in `4a44708`.

## Figures

`keybraid bench four-cores --duration 5`, alternately, on a 32-core AMD EPYC virtual machine that ran nothing else. Each is the nodes' CPU for a
rekey, in µs. No run had a miss or a violation.

| | `7c3bf81` | Shared runtime | A runtime each |
|---|---|---|---|
| At `a805e84` | 94, 88, 83 | 70, 71, 93 | 74, 80, 77 |
| With standbys | 128, 118, 127 | 87, 133, 105 | 100, 109, 92 |
| At `d10a012` | 74, 94, 91, 94, 95 | 72, 84, 79, 92, 92 | 71, 78, 79, 83, 95 |
| With standbys | 107, 110, 141, 107, 143 | 94, 94, 110, 117, 93 | 93, 93, 100, 100, 100 |
| At `9523deb` | 91, 93, 96, 85 | 70, 79, 67, 73 | |
| With standbys | 90, 120, 125, 110 | 91, 112, 103, 94 | |

The median node fell from 146 to 122 MB, and from 123 to 98 with standbys. With an `Idempotency-Key`, a rekey cost 407 to 537 µs against 459 to 506.

## What is left

The kernel and TLS now have nearly half of the time, the core 14%, and tokio with the server's loop 15%. Nothing else tried or seen was worth
over 1.5%: `send` in place of `writev`, parsing JSON without a tree, and fewer reference counts for each call. A default of two threads might pass the
target on four shared cores, but would lower what a node with four of its own can serve.

## A second round

Most of what is left is waiting for memory: a comparison of two fields of a caller's certificate took 0.4 µs a call. Single runs differ by 20% with where the host puts the cores. Programs run at the same time on the same cores
agree within about 3% without standbys, so the smaller changes were judged that way.

| Tried | Result | Kept |
|---|---|---|
| One, two or four threads a node | 63, 74 and 82 µs a rekey. With four cores of its own, a node on two serves 50,000 a second, not 83,000. | No |
| Three threads | No cheaper than four | No |
| Huge pages | Within the noise, for 8% more memory. The simulator gains 10% to 20% from `MALLOC_CONF=thp:always`. | No |
| The engine yields before a turn, and takes 50 events in place of 3 | No gain | No |
| Prefetching a connection's task | About 3%, and needs `unsafe` | No |
| Short names held in place, boxed keys, no scan for status or expiry | No gain that could be measured, flat out or in the simulator | Yes: the scans grew with the keys held |
| Replies share a confirmation while another is on its way | Not measured apart | Yes |
| `send` in place of `writev` | About 3% | Yes |

`bench four-cores --duration 5`, alternately with `7c3bf81`. Each is the median µs a rekey, old and new. No run had a miss.

| At `d2f4c30` | Without standbys | With them |
|---|---|---|
| A 32-core machine, 6 runs of each | 101, 81: **1.24** | 126, 97: 1.31 |
| Nineteen 8-core machines, 38 runs of each | 85, 73: **1.16** | 127, 94: 1.36 |
| At `bccf5ce`, on 32 cores, 6 runs of each and 3 with standbys | 98, 76: 1.29 | 160, 92: 1.73 |
| The middle half of the 38 pairs' ratios | 1.05 to 1.31 | 1.21 to 1.57 |

So the target is met with standbys. Without them it is met in one set of three, and missed in the largest. One shorter trial at `2bbfb53`, with runs of 3 s, gave only 1.06 and 1.16. The median node holds 118 MB against 144, and a rekey with an
`Idempotency-Key` costs 413 to 442 µs against 451 to 463.

## Aligned pairs

With the nodes on eight cores and the generator on others, p99.9 was 17.2, 17.5 and 35.2 ms, against a target of 10. It is not one bad burst: in 29 of 30, the longest wait was 11 to 20 ms, and the mean of each 8 to 12.5.
A burst's CPU goes on the calls themselves, since shipments already wait for it to pass. Without `SCHED_BATCH` it was no better. The first guess was that eight cores are too few, but with 24, and 8 for the generator,
p99.9 was 20.0, 24.4 and 26.9 ms. So one thread is the likely limit: the busiest site answers 129 of the calls on one, and each of the generator's makes up to 100 rekeys. The two were not timed apart.
