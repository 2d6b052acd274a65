# S797: takeovers are worse than in 0.2.0

**Open, with no test in CI yet.** Takeovers are worse than in 0.2.0. On 12 quiet cores, `drill takeovers --standbys --seed 8801 --head-start 15 --duration 45` missed 170, 22 and 4 rekeys, against none in three runs. Eight failed outright, and some got `warming_up`. Neither missed on 32. One run in the journal had 151 violations of unknown kind.

**Found by** a model reading the journal against the code.

**One cause.** A new run opens all its sessions at once, so their first answers queue. On loopback it measured round trips of 5 to 21 ms, and from 3 ms a stock counts as far.
A far stock pledges its keys, books every shipment and is not topped up. It also refuses a call that seems hopeless: a scratch build logged such `warming_up` refusals 21 to 39 ms into a run.

**Fix of that.** A stored stock with no regulars is presumed near for a run's first second. One quick answer confirms it, and otherwise it is measured afresh.
So an idle far stock, or a far keeper's, has near timers for that second.

**What remains.** The drill has not been run with the fix. Before it, on 10 shared cores with `--no-proxy`, the busiest site's longest wait in a takeover was 70 to 144 ms in four runs, against 52 to 70 ms in three of 0.2.0.
Each release missed in one of those: 48 rekeys, and 24 for 0.2.0. With the proxy, both ran out of 20,000 open files.

**No loss was seen.** A slave asks for each key until 30 s after the load, and in these and five other drills it got all 1,705,907. One at 1.4 times the load had 156 violations, all calls that hung for lack of CPU, as in [S11](S11.md).

**Test.** `a_near_site_whose_first_answer_to_a_successor_is_slow_is_not_taken_for_far` in `crates/lab/sim/tests/scripted/distance.rs`.

**The drill, after that fix.** It [still fails](../measurements/fixes-beside-0.3.0.md), about as 0.3.0 did on the same machine.

**A lead.** On a busy host, `a_drill_strikes_whichever_machine_is_active_and_breaks_no_promise` once had calls wait up to 1.3 s after `east` was paused. In 12 more runs, beside 12 of 0.3.0, no call waited over 161 ms.
That host was taking up to a quarter of the CPU time. Three of five runs of the upgrade's runbook there had 1 to 7 late rekeys of 4,000. On the same host when quiet, four more had no wait over 61 ms. The 1.3 s is not traced.
