# Aligned pairs, and the ceiling

Two aims: p99.9 under 10 ms when several hundred pairs ask at one instant, and 70% of a do-nothing server on four cores.
Both are missed. Unless stated, runs were on 8-core AMD EPYC virtual machines that ran nothing else.

## Aligned pairs

Tidewater with every fifth entry aligned (584 pairs), for 10 s after a head start of 16 s. One run each:

| | p99.9 (ms) | The generator's lag in beginning a rekey, p99.9 |
|---|---|---|
| `57f07a3`, whose generator has one thread | 32 | 25 |
| `bf92f1a`, one thread | 38 | 30 |
| Six threads | 31 | 9 |

So the one thread hid the nodes' own stall, and more threads alone gained little. A profile folded by the millisecond showed all
eight cores busy for 20 ms after each instant, three quarters of it in the nodes. The first requests had set off top-ups, whose
relaying and syncs competed with the later requests.

A stock that holds half a second of demand now puts its top-up off for 50 ms, and ships at its next request or tick. That needs no
timer, and nodes' ticks are out of step. The longest wait of a burst fell from 17 to 30 ms to 11 to 14, on one machine. The cores are
now full for 8 ms: about 65 µs a rekey in the nodes, with cold caches, and 28 in the generator. With its 1 ms timer, that leaves
no room under 10 ms on 8 shared cores. With 876 pairs p99.9 was 20 ms. One run on 16 cores gave 21 ms for 584, but on a machine of half the
speed whose host was short of cores, so whether more cores suffice is not known.

`simulate` showed no cost: `saturation` missed none at load 1.27 either way, and 39,302 against 39,185 at 1.28. That was the first
version, which judged the need afresh after the delay. By then the estimate of demand had decayed, so the top-up was often dropped
until the next request. The mark is now remembered.

That mistake exposed a weakness that remains. On an idle ring of 200 nodes, a far pair's first key can take one path if another
stock at its node shipped round the ring about 0.8 s earlier. It happens without the delay too.

## Large batches

The median wait for 128 keys had risen from 2.3 to 3.0 ms. A source bound 512 keys and then paused for 3 ms, which feeds four
clients one batch each every 3 ms. The pause is now at most a third of the time that those keys last. In four pairs of
runs the median went from 3.1, 2.9, 2.2 and 2.0 ms to 2.2, 2.2, 1.9 and 2.0, for 7% to 39% more CPU a key.

## Four cores

A rekey takes 4.4 system calls, and four are the reads and writes that any server needs. The profile is flat: the kernel has 33%, HTTP,
TLS and tokio 21%, the store 10%, the core and its trees 9%, and 8% is idle. One build ran at 56,000 to 101,000 rekeys/s on one
machine, perhaps according to which of the host's cores shared a cache, so small gains cannot be seen.

| Tried, where the do-nothing server reached 176,000 | Rekeys/s | Kept |
|---|---|---|
| `57f07a3` | 75,500 | |
| `bf92f1a`, with four threads that steal work | 65,100 | |
| Connections fixed to 1, 2 or 3 threads, and the engine on its own | 38,900, 61,700, 63,700 | No |
| Connections fixed to 2 or 4 threads, and two for the engine and peers | 55,600, 58,100 | No |
| Two threads for each node, stealing work or not | 73,200, 76,800 | No: it helps only because these nodes share cores. `threads` sets it. |
| No lock for expiring certificates, no respelling of base64, and a hash table in the fold | 68,400 and 69,400, against 59,100 and 61,600 | Yes |

Another design let a connection's task take a turn of the engine itself whenever its lock was free, which saves both hand-offs. In six pairs
of runs it changed the rate by −12% to +16%, with a mean of +2%, and lengthened p99 every time. It was not kept.

So hand-offs between threads are not the gap. At 70% a rekey could cost 10 µs more than in the do-nothing server, and the store and
the core alone take about that.

## Memory over an hour

`drill steady --duration 3480` at `67ac28d` missed none of 10,440,000 rekeys on 4 cores. [What a rekey costs](node-cost.md#an-hour)
traces its memory.

## Earlier figures that were not repeated

At `67ac28d`, `cold` on a mesh of 120 nodes, too large to connect ahead, had a longest wait of 43 to 74 ms. `handshakes` on 8 cores
had 47 to 67 ms. `50000-2-hops` on a slower machine had a p99 of 7.4, 8.9 and 17.4 ms. `demo` on 2 cores had a p99.9 of 12 ms.
With every core busy, one client of an earlier build waited 7 to 8 ms, and one of `pqkd-relay` 1 to 3.

## The comparison with the release

The release's nodes ran under `keybraid up`, with today's `keybraid load`, wherever its own generator lacked an option. In `aligned` (30 s)
its generator was given the same six threads; with its usual one, p99.9 was 33 ms. After the scenario's whole head start the release's
own stall is only 13 to 14 ms, so most of what had been seen was the generator's, and putting off top-ups gains 1 to 2 ms there.

A closed loop's mean wait is the inverse of its rate. By the median wait, an `Idempotency-Key` costs 2.2 times, against 2.4 in the
release, since `enc_keys` must still wait for a sync. `large-keys` served 53,000 keys/s, which is more than its links yield, by drawing on the head start.

The three clusters whose memory was read ran at once on the slowest machine, with one disk. All missed rekeys: the release 123 of 270,000 on
2 cores, today's build 1,773 on 2, and with standbys 19,303 on 4, where the checker also reported 18 violations. It reported 20 in the
worse run of `two-cores` with standbys. Those two reports were not kept, so the overload was repeated:
`taskset -c 0-1 keybraid drill steady --standbys --head-start 35 --duration 30`, at load 1 on the slowest machine and 1.3 on two others.
Each run had 119 to 202 takeovers, thousands of hung calls, and 43 to 132 keys that were never collected. Whether those keys were lost, or
the cluster was still overloaded when the slaves gave up, was not traced.

Three alternating runs of 7 s at `4061037`, on a 32-core machine of about half the speed, with the cores that each case names:

| | `57f07a3` | Now | With standbys |
|---|---|---|---|
| `four-cores`, thousand rekeys/s, where `do-nothing` had 75, 107 and 111 | 37, 35, 46 | 33, 36, 49 | 21, 32, 32 |
| `batches`, thousand keys/s | 143, 144, 168 | 157, 185, 204 | 83, 111, 103 |
| Its longest wait (ms) | 75, 87, 125 | 12, 15, 13 | 22, 22, 22 |
| `large-keys`, Mbit/s on a link | 87, 82, 95 | 138, 188, 186 | 93, 132, 136 |
