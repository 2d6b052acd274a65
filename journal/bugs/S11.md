# S11: standbys on too few cores take over needlessly, and calls can hang

**Known issue.** With standbys on too few cores, there are needless takeovers and calls can hang. Where many sites share cores that are three quarters busy, a takeover can miss rekeys.

**Found by** a model that ran Tidewater with standbys on two cores. **Open.**

**How it shows.** Three drills missed 2,805, 6,147 and 48,794 of 60,000 rekeys, with 2, 0 and 3 needless takeovers. In the worst, 1,775 calls hung, and the load generator was starved too.

**Cause.** A machine with no CPU must refuse, but need not be taken for dead. The timers of about 50 ms assume a spare core, and patience grows only after several stalls.

**Tried, and not kept.** A scratch build added to that patience 40 times the thread's mean wait for a core beyond 0.6 ms, as `crowding.rs` measures it.
Each row is `drill steady --standbys --head-start 10 --duration 20` with the dev profile, the two builds side by side on two cores each of a busy host:

| Load | Median sync | Takeovers, without and with | Calls that hung, without and with |
|---|---|---|---|
| 1 | 0.6 ms | 1, 0 | 1,096, 23 |
| 0.3 | 0.6 ms | 1, 0 | 0, 0 |
| 1 | 130 ms | 1, 0 | 1, 0 |

Three runs are few, and two of those takeovers were seen just after the load ended. Calls still hung with no takeover, and neither build served a fifth of the rekeys in time. So takeovers are not the main cause of the hangs.
A wait of 2 ms would also add 56 ms to every real takeover ([P8](P8.md)), which was not measured.

Another refused every call 900 ms after it had joined the machine's line, and not after the engine took it. In three such pairs of runs 0, 11,642 and 90 calls hung, against 36, 1,558 and 1,015 without.
Even refusals, nearly all of which never reach the engine, took up to 1 s as their callers saw it. A process cannot count the time that a call spends in its socket while it has no core, nor its caller's own wait for one.

**Fixed in part.** A machine takes its partner's [pulse](../decisions/pulse.md) before it gives up on it. That ends the takeovers for a long turn, or a queue for the cores that the pulse's thread gets through. It does nothing for the hangs.

**After the door's fix,** one run of each script had 268 of 928 calls hang at the starved site, for up to 3.6 s, and 10 listed violations in the drill. Nothing new was tried.

**Reconnection.** With standbys on two cores, `bench reconnect` hung some hundreds of calls ([S2415](S2415.md)), and none in [the last two runs](../measurements/past-capacity.md).

**Test.** `bugs/cases/s11_too_few_cores.py`, whose drill shows it by timing, and whose site with almost no CPU must show it. They look for calls that hang, and do not count takeovers.
`two_machines_that_are_equally_short_of_cpu_…` in `crates/lab/sim/tests/scripted/deadlines.rs` has two machines whose engines have a core in turn, for 120 ms each, and now holds.

**The lasting overload** of `drill takeovers --standbys` was [a loop](../decisions/feedback-under-load.md) of lost sessions, and its hung calls were mostly the drill's own lack of a core. The network now recovers, but on a starved host [one run](../measurements/takeovers-after-the-loop.md) still had 54 hung calls and 13 needless takeovers.
`a_stall_costs_no_roll_call_or_session_while_no_view_names_the_standby` in `crates/lab/sim/tests/scripted/starving.rs` tests the product's part. Two cores are still too few.

**Twelve cores are sometimes too few on a disk.** [One run](../measurements/speed-beside-0.5.0.md) of that drill missed 21,169 rekeys, and looked like a regression. [takeovers_and_disk.py](../measurements/takeovers_and_disk.py) repeated its seed five times for each build, by turns, with `vcpu_wait_s` under 1:

| Missed, of 99,000 | On the disk | In memory, at the same time |
|---|---|---|
| 0.5.0 | 2, 3, 2,167, 5,668, 0 | None |
| `b8b24627`, with [P3800](P3800.md)'s fix | 0, 11,959, 0, 0, 0 | None |

So both builds have it, and five runs cannot rank them. The newer one's spell lasted over 6 s, with 69 hung calls and ten needless takeovers. All the spells began over 20 s into the load, while the disk's syncs took under 15 ms. The cause is not traced. The guess is that the file system's CPU leaves 108 processes too little.
