# Gathering, large calls, and the promises again

A model that wrote none of the code tested it on real processes, on four cores of a busy machine, with data in memory.

## Gathering and the bound on large calls

Eight normal pairs flooded a node that had one core and no standby, for 5 s a run. Two were within that node, and half of the calls had tokens. A critical and a normal pair each rekeyed 150 times beside them.
The small flood, for [gathering](../decisions/gathering.md), kept 3,000 calls open. The large one, for [P4](../bugs/P4.md)'s bound, kept 80 open, each for 8 to 128 KiB. The build was the test profile's, of `100f9980`.

| Flood | Conditions | Keys | Critical rekeys missed |
|---|---|---|---|
| Small | None | 35,975 | 0 |
| Small | Syncs of 30 ms | 8,702 | 0 |
| Small | Syncs of 10 ms, a round trip of 50 ms, 1% loss | 20,207 | 2, and 12 in a build from before gathering |
| Small | The node is killed, and loses its disk | 18,858 | 22, of which 9 had no answer |
| Small | A flooding master is revoked | 18,919 | 0 |
| Large | None | 36,312 | 0 |
| Large | Syncs of 30 ms | 12,440 | **66:** [P410](../bugs/P410.md) |
| Large | Syncs of 10 ms, a round trip of 50 ms, 1% loss | 10,664 | **108:** P410 |
| Large | The node is killed | 17,664 | 28, of which 25 had no answer |
| Large | The slaves' node is paused for 1 s | 32,256 | 32 |

No key was lost, reused or different at its ends, IDs rose, retries were exact, and no call hung. The revoked master got no key once the command had returned, and only its keys were erased.
Half a second after each flood, every rekey was served in time. The floods' own slowest answers took 0.26 to 0.5 s, which includes the client's queue. In the run with the pause, 16 `dec_keys` got `overloaded`, as in [P3](../bugs/P3.md).

## Changed checks

| Check | As strict? |
|---|---|
| P195's script | Yes. Its old case is now a Rust test, which also wants the caller shut out. The new script was run: it shows the bug, and its control holds. |
| P212's script | Stricter: five seeds, and a floor of 90% that must hold. Both cases were run. |
| The tests in `upgrade.rs` that first tell a machine to convert | Yes, from reading. No assertion changed, and A370's test covers converting unasked. |
| `audit` on torn and repeated lines | Looser by design, and from reading no forgery gains by it. A skipped line counts as a deleted one, and a repeat must end in a hash of the same run. |
