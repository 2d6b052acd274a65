# S797: takeovers miss rekeys on machines that are short of CPU

**How it showed.** Release 0.3.0 missed 170, 22 and 4 in that drill, and none on 32 cores. Eight failed outright, and some got `warming_up`. One run in the journal had 151 violations of unknown kind.

**Found by** a model reading the journal against the code.

**One cause.** A new run opens all its sessions at once, so their first answers queue. On loopback it measured round trips of 5 to 21 ms, and from 3 ms a stock counts as far.
A far stock pledges its keys, books every shipment and is not topped up. It also refuses a call that seems hopeless: a scratch build logged such `warming_up` refusals 21 to 39 ms into a run.

**Fix of that.** A stored stock with no regulars is presumed near for a run's first second. One quick answer confirms it, and otherwise it is measured afresh.
So an idle far stock, or a far keeper's, has near timers for that second.

**What remains.** Before the fix, on 10 shared cores with `--no-proxy`, the busiest site's longest wait in a takeover was 70 to 144 ms in four runs, against 52 to 70 ms in three of 0.2.0.
Each release missed in one of those: 48 rekeys, and 24 for 0.2.0. With the proxy, both ran out of 20,000 open files.

**No loss was seen.** A slave asks for each key until 30 s after the load, and in these and five other drills it got all 1,705,907. One at 1.4 times the load had 156 violations, all calls that hung for lack of CPU, as in [S11](S11.md).

**Test.** `a_near_site_whose_first_answer_to_a_successor_is_slow_is_not_taken_for_far` in `crates/lab/sim/tests/scripted/distance.rs`.

**The drill, after that fix.** It [still fails](../measurements/fixes-beside-0.3.0.md), about as 0.3.0 did on the same machine.

**The drill, at 0.4.0.** In [three runs](../measurements/release-0.4.0.md#takeovers-on-12-cores), it once ran out of 20,000 open files, and then missed 8,439 and 3,226 of 135,000 rekeys, with 90 and 0 hung calls, and 15 and 12 takeovers for 12 kills.
In turn with those, 0.3.0 missed 50,857, 5,681 and 4,812, with 1,263, 13 and 51 hung calls, and 13, 13 and 12 takeovers. Neither had another kind of violation, and neither is shown to miss fewer.
Refusals with `warming_up` were 2 and 0, against 17, 38 and 28. The generator itself lagged by up to 0.26 to 1.4 s in each run, which counts in the waits.

**A wait of 1.3 s.** On a busy host, `a_drill_strikes_whichever_machine_is_active_and_breaks_no_promise` once had calls wait up to 1.3 s after `east` was paused. In 12 more runs, beside 12 of 0.3.0, no call waited over 161 ms.
That host was taking up to a quarter of the CPU time. Three of five runs of the upgrade's runbook there had 1 to 7 late rekeys of 4,000. On the same host when quiet, four more had no wait over 61 ms.

**Its cause,** from that run's report and the code. Its median wait was 52 ms, so machines were waking tens of milliseconds late. Such a standby allows its partner 40 times its own lateness, and 35 ms makes 1.3 s.
In virtual time, pauses of 40 ms put a takeover off for 0.72 s. Meanwhile a starved machine kept each `dec_keys` for up to 900 ms, after its client had waited up to 500 ms at the paused one. So six calls hung.

**Fix of the hang.** A standby refuses every call once its partner is 300 ms overdue, however long it waits to take over. So a partner that stalls for longer than that now costs slaves a retry.

**Fix of the late takeover.** That allowance now goes only to a partner whose [pulse](../decisions/pulse.md) shows it to be busy. One that has stopped gets 1.5 times the longest of this machine's own recent stalls.
Much of the drill's trouble was other programs on its cores. That page has the runs. Machines that stay short of CPU are [S11](S11.md).

**Tests.** `a_standby_that_has_been_running_late_takes_over_in_time`, and the one before it, in `crates/lab/sim/tests/scripted/starving.rs`.
