# A simulator on several threads

The goal is a minute of the continent (5,000 nodes, 100,000 rekeys a second) in 20 minutes and 64 GB on 32 cores, with the same history on any number of threads.
`simulate --jobs N` takes turns on N threads.

## Design

There is still one `World`, with one agenda and one source of chance. A turn is split in two:

- `Host::take_turn` touches only its host: the machine's `handle` and `poll`, and the write to its disk.
- `World::finish_turn` does the rest: network, devices, calls and notices.

Nothing that a node or an application does reaches another node in under 100 µs (`LOCAL_DELAY`). So within 100 µs of the next event, the first thing to happen at each node is
already on the agenda. `world/ahead.rs` takes the first halves of those turns on a rayon pool, and leaves what they gave out at their places on the agenda. The second halves then run in
the usual order. One thread calls the same two functions one after the other, so **today's seeds keep their histories**.

A fault, an exit or a copy of a disk ends a batch. Nothing runs ahead under a trace, or while a fault may fail a write. A host that is told of something earlier than its last turn panics,
so a new delay under 100 µs cannot silently change a run. Only `simulate` runs ahead: the search and scripted tests change the world between notices, and planted bugs belong to one thread.

| Option | For | Against |
|---|---|---|
| **Turns ahead** (built) | Histories stay. Faults, network and checker are untouched. It needs no cities. | All else stays on one thread, and a batch waits for its longest turn. |
| A world for each group of cities, in step every 450 µs (one hop of a trunk) | Network and devices run side by side too | Every history changes, since chance and serial numbers are shared today. `connect`, a link's device and `refresh` read both ends at once, and would have to become messages. |
| Run on, and roll back | No waiting | A `Machine` cannot be copied. |

## Arithmetic

The sample is cities of 43 nodes on a grid, 400 km apart, with no standbys or faults. Each has the continent's load: 1,200 local stocks of four pairs at 0.2 Hz, and 500 far pairs at 0.02 Hz.
Runs are 15 s of head start and 20 s of traffic, in the `dev` profile. Each figure is one run on an overloaded machine; the first row took 13.5 to 16 s in different runs.

| Nodes | Rekeys | Turns | CPU on one thread | Memory |
|---|---|---|---|---|
| 89 | 38,833 | 1.0 million | 13.5 s | Not measured |
| 184 | 77,643 | 2.1 million | 29 s | 418 MiB |
| 374 | 155,247 | 4.3 million | 76 s | 862 MiB |

At 89 nodes, `perf` puts 81% in `Host::take_turn` (routes are 11 of those points), about 7% in the checker and 4% in `finish_turn`. Every turn of the last 10 s was timed, and
those 10 s were folded 50 times onto themselves to give the continent's density. All that follows is **calculated**:

| For one minute | Seconds |
|---|---|
| Outside turns, on one thread | 360 |
| A node's later turns in a batch (13% of 1,590 s of turns), on one thread | 200 |
| 600,000 batches of 216 µs: the longest turn, or a 32nd of their sum | 130 |
| Starting and joining them, at a guessed 20 µs | 12 |
| **On 32 cores** | **700** of the 1,200 allowed |
| On one | 1,950 |

So the gain is at most about 2.8 times, and cost per node may grow 1.7 times before the goal is missed. It already grew 1.3 times from 89 to 374 nodes, and more is to come from gossip and routes,
so **the goal needs areas too**. One route of 10 ms holds up all threads. The table leaves out the head start, standbys, the hub, colder caches and the checker's solver.
Memory would be 12 GB if it stayed at 2.3 MiB a node, but each node's view of all links grows with the network.

## What has run

- `tests/scenarios/threads.rs` compares history, traffic, levels and report on 1, 2 and 5 threads: with failing machines, on bad lines under attack, and in cities. All are equal.
- It also requires that most turns ran ahead. **`on_bad_lines_under_attack` fails that**, with 12,524 of 26,857. A line hands over a message with no delay, so that turn is never on the agenda in time.
  With a line at each of the 89 nodes, 20% of turns ran ahead; without, 75%; with standbys and faults, 69%.
- The tests caught three planted mistakes: batches 2 µs too long, flows that hold no node back, and a clock 1 µs out.
- At 89 nodes, history and report equal those of the code without the patch: plain (1 and 4 threads), with standbys and five faults (2), and on lossy lines (2).
- The 601 scripted tests, the search's pinned seeds and its replay test pass, as does clippy.

Not run: any timing of wall time, over 5 threads, over 374 nodes, a release build, the full search, the other scenario tests, or `--jobs` itself (the tests set `Settings::threads`).
At 89 nodes a batch has five turns, and four threads doubled the CPU used.

## Next

1. Lines. Put a message on the agenda once its time of arrival is known. That changes the order of ties and of chance on lines, and so those seeds' histories, but should pass the failing test.
   Until then, give the continent its distances by `at_km` alone.
2. Time 1, 8 and 32 threads on a quiet machine, in a release build, at 500 and 2,000 nodes. Then choose the default for `--jobs`, and land the patch.
3. Give the checker its own thread, fed in order (about 140 s of the 360).
4. Let a node take all its turns in a batch, until one wakes it sooner (330 s become 146). `finish_turn` must first stop reading the machine.
5. With areas and `generate continent`, run the real minute. Split the world by cities only if the one thread is then still the limit.
