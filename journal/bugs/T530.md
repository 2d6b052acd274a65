# T530: two of the audit's probes failed on a sound network

**Closed.** Both faults were the audit's own.

**Found by** a model in the last check of release 0.3.0. CI does not run the probes.

| Probe | Cause | Fix |
|---|---|---|
| `trail_takeover` | The audit took a killed process for gone as soon as one of its threads went away under it. It then started the next while the port was still held. Any plan could have met that. | It reads the threads again until it has seen them all. In 150 kills of a process with 21 threads, the old reading was too early 126 times, and the new one never. |
| `quota_in_all` | It took 5,376 keys within one node to be free. They have been [wrapped](../../docs/keepers.md#wrapped-keys) since, and got `shortage`. | That node has no link. The counts, the checks and the sabotage are as they were. |

**Test.** `python3 -m audit probe --only trail_takeover quota_in_all`.
