# A simulator on several threads

**The problem.** A minute of 500 nodes takes 330 s of CPU, so the continent would take over an hour on one thread. The goal is 20 minutes on 32 cores, with the same history on any number of threads.

There is still one `World`, with one agenda and one source of chance. Nothing reaches another node in under 100 µs, so within that long of the next event, each node's next turn is already on the agenda.
Its machine is lent to a rayon pool at once, and what it gives out is applied in the usual order. The checker has a thread of its own. Looking at a machine that is lent out panics, so a mistake cannot silently change a run.

| Option | For | Against |
|---|---|---|
| **Each turn begins as soon as it is sure** (built) | Histories stay. Faults, network and devices are untouched. | They stay on one thread, which waits for any turn whose thread has lost its core. |
| Batches of 100 µs (built first) | Simpler | The pool idles while results are applied. By calculation it gains at most 2.8 times. |
| A world for each group of cities | Network and devices run side by side too | Connections, devices and pairs read both ends at once, and would have to become messages. |
| Run on, and roll back | No waiting | A `Machine` cannot be copied. |

A line's arrivals must be on the agenda 100 µs early. Shortening the line by that much changed TCP's timing, and foreseeing them changes the order of ties. Each moved a scripted test, so only scenarios foresee.

## Figures

`perf` puts about 12% of all CPU on the one thread, at 500 nodes and at 5,000, so the gain is at most about eight times. No run had a quiet machine.

| Run | Threads | CPU | Wall time | Load on 32 cores |
|---|---|---|---|---|
| 500 nodes, far pairs only, 90 s | 4 | 144 s | 58 s | 55 |
| 5,000 nodes, 30 s of head start and 20 of traffic | 16 | 3,310 s | 1,099 s | 75 to 130 |

The head start took about 1,000 s of that CPU. By extrapolation a whole minute needs about 8,000 s, so the goal needs nearly all of the possible gain.
