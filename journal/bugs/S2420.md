# S2420: far past capacity, a site with a standby answers late or not at all

**Known issue.** Far past its capacity, a site with a standby answers many calls after 200 ms, where it should refuse them at once, and some can hang.

**Found by** a model that ran Tidewater at 12 and 16 times its load, where 64 calls hung, mostly at one starved site. That run has not been repeated.

**How it shows now.** Two sites with standbys share one core, and callers that ignore every hint ask for 45,000 rekeys a second. In two runs 35% and 91% of calls took over 200 ms, and the longest 0.75 s. At about twice capacity on two cores, with our clients, 2.5% to 5.3% did, and none took a second.

**Cause.** Refusals alone need more CPU than there is, and callers that meet 50 ms of silence ask the other machine too. [P2428](P2428.md) has the sum, and what was tried.

**Since [the bound on admissions](../decisions/cheap-refusals.md#what-stands-in-the-way),** from none to 4.1% of calls were late at twice capacity, where 5.5% were beside it. The traced ones came mostly in the peak's first half second. The script still had 30%.

**Since [an overload is met earlier](../decisions/meeting-an-overload.md),** no call was late at twice capacity in three runs on quiet cores. On cores that other work shared, [up to 4.4% were](../measurements/past-capacity.md), and with tokens some critical rekeys missed in every run. The script still shows it.

**Since [bursts come first](../decisions/meeting-an-overload.md#bursts-come-first),** an overload is met up to 0.17 s later. At about twice capacity on a busy host, 0.9%, none, none and 5.0% of calls were late, against none to 1.4% before. No call hung.

**Test.** `with_standbys_calls_go_unanswered` in `bugs/cases/p2428_far_past_capacity.py`. It shows the late calls, and not the hung ones, which [S11](S11.md)'s does.
