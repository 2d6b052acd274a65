# Hybrid keys and the table of calls, beside 0.2.0

`ece3a7b` and `e138e31` took turns, three times, on an otherwise idle 32-core AMD EPYC virtual machine, as release builds. Four commands ran at once, each on its own cores:
`drill steady --duration 40` on 10, the same with `--standbys` on 12, both with their files in memory, and `demo` on 2 and on 8, both on one disk.
"Held up" is the time for which the machine's CPUs waited for the host's, in all.

| Run | Held up | Steady: cores, p99.9 in ms, missed | With standbys | `demo` on 2: load, p99.9, missed | On 8 |
|---|---|---|---|---|---|
| Old 1 | 4 s | 2.97, 7.9, 0 | 5.06, 8.2, 0 | 2%, 28, 0 | 100%, 10.8, 0 |
| New 1 | 1 s | 3.05, 6.2, 0 | 5.04, 7.5, 0 | 5%, 25, 0 | 50%, 7.3, 0 |
| Old 2 | 1 s | 2.90, 5.6, 0 | 4.89, 7.5, 0 | 2%, 24, 0 | 100%, 9.8, 0 |
| New 2 | 154 s | not kept, 555, **2,509** | not kept, 439, **1,929** | 5%, 91, **1** | 50%, 152, **7** |
| Old 3 | 131 s | 3.32, 17.5, 0 | 5.56, 17.9, 0 | 2%, 39, 0 | 100%, 153, **7** |
| New 3 | 4 s | 3.16, 5.8, 0 | 5.11, 6.9, 0 | 5%, 26, 0 | 50%, 10.3, 0 |

No run had a violation. On the quiet runs the new code takes about 6% more CPU, or 2% with standbys. That is all the changes together: what hybrid keys cost alone was not measured.

The host disturbed one run of each. The old drills missed nothing in theirs, and the new missed about 2%. The disturbances were not equal, so this neither shows nor rules out that the new code bears a stall worse.

`demo` takes only half its load on eight quiet cores, which carry all of it. Its slack did not cover a disturbance that began after its rehearsal.
