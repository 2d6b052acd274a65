# What the fixes cost, beside 0.3.0

Release builds of `39c58c8e` and `d2eb64ac` ran alternately, three times each, on an otherwise idle virtual machine of 32 cores.
That is before [W560](../bugs/W560.md)'s fix, which adds a round trip to a call with a token. Neither drill has a recovery node or a gateway, so the costs of those fixes are not measured, nor is any fix alone.

`taskset -c 0-7 keybraid drill steady --head-start 15 --duration 30` served all 90,000 rekeys in each run.

| | 0.3.0 | With the fixes |
|---|---|---|
| Median wait, ms | 2.96, 3.25, 2.61 | 2.96, 2.98, 2.91 |
| p99.9, ms | 17, 16, 34 | 12, **70**, **40** |
| Nodes' CPU, cores | 4.12, 4.47, 3.57 | 4.14, 4.12, 4.09 |
| Median node, MB | 37, 37, 37 | 38, 38, 39 |

The worst run of each also waited longest for the host's CPUs. A worse tail is neither shown nor excluded.

`taskset -c 0-11 keybraid drill takeovers --standbys --seed 8801 --head-start 15 --duration 45` failed in every run.

| Of 135,000 rekeys | 0.3.0 | With the fixes |
|---|---|---|
| Missed | 8,802, 2,802, 36,603 | 8,491, no report, 3,628 |
| Violations | 280, 0, 1,804 | 102, no report, 0 |

Only each run's first violation was kept, and each was a call left unanswered for a second. The generator lagged by up to 2.3 s, so 12 of these cores may be too few.
The run with no report ended early with "Too many open files", on reading `link-record.jsonl`. That is untraced.
