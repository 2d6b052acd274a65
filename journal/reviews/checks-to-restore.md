# Checks to restore

A model listed these at release 0.5.0, from the journal and from the runs that CI refused. Each is a check that fails by chance, was loosened after it failed, excuses too much, or was never run.
None is a fault of the product, but each can hide one. Mend the system first, and then restore the check, or replace it with one as strict, which someone else must review. Delete its row then.

## Loosened or narrowed

| ID | The check | To restore it | More |
|---|---|---|---|
| T2463 | A190's script failed in CI, and no longer tries cuts under 3.5 s | Try short cuts again, now that [A2200](../bugs/A2200.md) is fixed | `bugs/cases/a190_served_across_a_healed_cut.py` |
| T2464 | The search excuses new keys for some retries (T2142), up to 130 s more for erasure, and waits of 250 ms (T560) | Fix [K2450](../bugs/K2450.md) and [P560](../bugs/P560.md), and bound the first excuse by what the disks were seen to lose | [The changes for 0.5.0](changed-checks-for-0.5.0.md) |
| T2465 | The scripts of P4, P12, P44, S20 and S39 repeat a refused call after a stall of the host. S641's waits longer, and `doctor.sh` accepts `stalls`. | State them in virtual time | The same |
| T2467 | P550's limit rose from 0.1% to 0.5%. P51 may miss two rekeys, and P8's seeds any number. A spreading cut may mark keys. | Put back each limit as its bug is fixed | The same |
| T2468 | S11's script and test of pauses have easier cases. `blind.rs`, `recorders.rs` and `last_copies.rs` stage fewer. The tests of moved tokens allow longer refusals. | Put back the cases, as expected failures if need be | The same |
| T2469 | Three of four tests of greetings skip their assertion after a stall, and say nothing | Stage the case again until it holds | `crates/keybraid/tests/processes/daemon/greetings.rs` |
| T2470 | S420 was closed once one seed passed. Changes of timing hide others, such as P2213 and S796. | Restate each seed as a script | [The changes for 0.5.0](changed-checks-for-0.5.0.md) |
| T2471 | K490's failing case was deleted, K960's check of traffic stages nothing in CI, and the gateway's search skips upgrades | Put back the case, stage the traffic, and draw upgrades | [The changes after 0.4.0](changed-checks-after-0.4.0.md) |
| T3230 | The scripts of P2430, P2432, P2435 and S2700 were cut from eight cores to two. They have less load and fewer faults than the finds, and P2435's has one stall of its eight. | Run them at full size, as they were at `0e681370`, on a quiet host | `bugs/cases/p2430_faults_at_70_percent_of_the_peak.py`, `bugs/cases/p2432_paused_hub.py` |

## Wide excuses

| ID | The check | To restore it | More |
|---|---|---|---|
| T2459 | The outside judge excused 5,247 missing entries and 21 `expired` almost without bound. That hid [L2311](../bugs/L2311.md) and [W2310](../bugs/W2310.md). | Drop each excuse once its bug is fixed | [The last check](last-check-0.5.0.md#excuses-and-their-bounds) |
| T2460 | It also excused 1,141 marks that only the slave saw, 566 waiting keys that files lacked, and any reordering across gateways | Bound each by the fault that causes it | The same |

## Failing, or failing by chance

| ID | The check | To restore it | More |
|---|---|---|---|
| T2458 | In the last check, 36 of 100,100 seeds failed, and the audit exited with 1 | Run both again. Those seeds have been traced, and the audit's failure is [S2426](../bugs/S2426.md). | [The last check's scripts](last-check-scripts-0.5.0.md) |
| T2462 | Tracing changed a third of simulated runs | It is fixed. Distrust traces that were made with release 0.5.0. | [Its page](../bugs/T2462.md) |
| T2466 | S23, P11, W722, W730, S668, `daemon::catch_up`, the example of an upgrade and the timed takeovers can fail on a busy host | Order their steps by events | [Steady CI](../decisions/steady-ci.md) |
| T2473 | Eighteen of 335 older scripts failed or were not run. The whole suite never ran on two cores. | Run it there | [The last check's scripts](last-check-scripts-0.5.0.md) |
| T2475 | A race in the tunnels' firewall failed CI, and so did the scripts of P4 and K677 by chance | They are mended, but P4's was loosened: see T2465 | `bugs/cases/k741_saved_ruleset.py` |

## Never run

| ID | What has no check | More |
|---|---|---|
| T2461 | The last check skipped the 200 ms, tunnels, the proxy, retirements, and lost disks in upgrades. No run lasted an hour. | [Its list](last-check-0.5.0.md#not-tried) |
| T2472 | [S1820](../bugs/S1820.md), the large case of [S2300](../bugs/S2300.md), T1494 and parts of K2146 and A2200 have no test in CI | Their pages |
| T2474 | Real devices, HSMs, Kubernetes, the container's image and the kernel's WireGuard | `docs/deploy.md`, `docs/tunnels.md` |
