# An heir starts with bound keys

**The problem.** A standby that took over had no key of a near stock. Its first took twelve round trips ([P2431](../bugs/P2431.md)), and at 70% of the peak the calls that had piled up meanwhile were late or shed ([P2430](../bugs/P2430.md)).

**The result.** It takes six. What is left of a takeover is mostly the silence before it.

## Where the time went

This is a pause of the masters' machine in virtual time, with round trips of 10 ms.

| Step | Round trips before | After | The least |
|---|---|---|---|
| The silence | 69 ms | 69 ms | The longest stall that should be no takeover |
| The vote | 2 | 2 | 1, with promises gathered ahead |
| The session: a challenge, and where each ledger ends | 2 | 2 | 0, as for a far stock |
| A grant, a booking, a shipment and a bind | 6 | | 0 |
| New IDs for inherited keys | | 1 | 0, if the pair's last ID is known |
| The recorder | 1 | 1 | 1 |
| From giving up to the reply | 116 ms | 63 ms | 21 ms |

The least is one exchange to fence the old run, and one to put the reply on a second disk.

On real processes at about 70% of the peak, with one core for each machine, these came from `perf` in bins of 10 ms. The host was shared, so each is a range over a few takeovers.

| Step | Before, ms | Now |
|---|---|---|
| A pause is found | 95 to 115 | The same |
| A kill is found | 33 to 115. The kernel frees the memory, and then closes each caller's socket before the partner's. | 16 to 63 |
| The vote | 3 | The same |
| Loading the newest pages and the logs | 10 to 40 | During the silence, after a pause |
| From the start of the node to the first keys | 70 to 100 | About 40 |
| Of the heir's first 300 ms: the new recorder's copy of every deed | 23 to 30 | It waits for the backlog |
| At a destination, the scan for due keys | 11 | It waits too |
| At a destination, renumbering the source's ready keys | 12 | Only those that are needed |
| The comparison of ledgers | 3 to 4 | The same |
| The backlog itself | About 0.2 ms for each call | The same |

## The design

The source of a near stock earmarks all but its next 0.1 s of ready keys. The list is in the standby's memory, as runs of serials. The source takes a listed key only once a commit has ended that followed its release.

**Why no bit is used twice.** A commit ends only when the standby has stored it, and so has had the release, or when no view can name the standby. A standby that is named again has first stored a later commit. One that is not a member throughout forgets its list, and so do both machines when a lineage breaks. So no run has taken a key that an heir may use, and no disk gives it to a token.
[The model](../../crates/lab/sim/tests/models/heirs.rs) checks that rule, but not the lineages, which the fault search covers. A resumed snapshot of the standby's memory is outside it, as for a pledge.

**Why a key keeps its lifetime** ([L2850](../bugs/L2850.md)). An heir issues none as it is. The destination renumbers it only if it still has the bytes, and counts its time from then. The heir forgets the list after 30 s.

| Option | Verdict |
|---|---|
| Pledge near stocks | Each commit would reach the standby before this machine's disk |
| The same, with no such wait | The old disk could give a token the bits that the heir has issued to another pair |
| [Set a few keys aside for good](keys-set-aside-for-good.patch) | It was worse than nothing at high load. By reading: those keys were older than each pair's last, so every waiting call sent a `Renumber` of its own, and rewrote pages at both nodes. A test shows one message for each call in that state, and they now share one. The patch was not run again. |
| **A list that moves ahead of the calls** | Taken. It wastes no key, and a crash keeps most that were unissued. |
| Issue inherited keys as they are | It would save three round trips. But a pair's last ID may be from another size or grade, and the source could end no listed key without waiting. |
| Renumber before the destination has said where its ledger ends | It would save one. A destination with an old disk would take the keys in between for finished, so it must learn to refuse. Not built. |
| Gather promises during the silence | It would save one, after a pause. Each stall of 40 ms would then cost a view. Not built. |

## What each change gains

| Change | Measure | Without | With |
|---|---|---|---|
| Earmarks | Round trips to the first key, in virtual time | 11.6 | 6.3 |
| | Tidewater with 2.5 ms lines and 2 ms syncs, each site paused: when the median rekey of its first 70 ms ends, and the last | 121 and 156 ms | 98 and 132 |
| | The same run's steady median and p99.9 | 5.2 and 32.8 ms | The same |
| | Ready keys that outlast a crash, of 34 | 0 | At least 31 |
| A stock that is near again withdraws its pledge | P2431's script, four pauses over 10 ms lines. They took 279 to 288 ms before earmarks. | 151, 279, 182, 267 ms | 155, 162, 155, 162 |
| Chores wait for the first backlog | Deeds sent to the recorder in an heir's first 500 ms, in virtual time | 2,583 | 151 |
| Loading during the silence | From giving up to being active, after a pause | 10, 10 and 14 ms | 7 to 11 in four traces, and 20 to 25 in three on a busier host. A profile shows up to 40 ms of loading moved into the silence. |
| The partner's socket closes first | From a kill until the standby gives up, six kills each | 33, 46, 78, 60, 60, 54 ms | 37, 39, 16, 30, 35, 63 |
| No loading during a copy | The copy after a pause, six each | 517, 323, 196, 258, 246, 567 ms | 193, 193, 153, 217, 211, 276 |
| Callers redial sooner with more cores | Missed of 66,000, with two cores and a second kill 3 s after the restart | 597, 381, 528 | 299, 288, 0 |

With a switch for each of the first changes, twelve runs at 4,550 a second missed 0 to 1,397, in no order: the host's noise hid them all.

## Together

[`takeover_at_peak.py`](../measurements/takeover_at_peak.py) ran on eight cores of a host with a load of 60 to 100. The first rows alternate, at 4,480 rekeys a second, which is 70% of the old build's peak. The new build also has the standby's one word. Each cell is the rekeys missed, of 116,493.

| | Before | After |
|---|---|---|
| A kill and a pause of each site | 12; 0; 6,485 | 70; 0; 77 |
| Of those, in the pause of the masters' machine: the longest wait, ms | 177; 131; 154 | 117; 104; 181 |
| Stalls of 30, 60, 100 and 150 ms | 378; 0; 0 | 88; **5,329**; 8 |

The two runs that missed thousands did so at their last fault, and in the one that was read the waits were already long before it. So these show no sure gain, and do not rule out a loss after stalls.

A later build, with that day's other changes, ran once at 70% of its own peak of 8,578. Of 156,129 rekeys, the stalls missed 88, two hung disks 1,069, and the kills and pauses **21,984**. In that last run the site was overloaded before two of the faults began, and the generator fell 131 ms behind. No call hung, and no key was wrong.
So **under 1% at 70% is not shown,** and half of the peak was not run on that build. Both need a quiet host.

## Wrong guesses

- **That a kill is found at once.** With 2,000 callers it took as long as a pause.
- **That slow stocks had too few keys to earmark,** since a quarter of Tidewater's rekeys still ended late. Keeping one request free in place of two changed nothing. Those rekeys fell due later, and their clients waited 50 ms before they asked the heir.
- **That an heir need not hear of a listed key's end,** since the destination would. It may be down ([K3510](../bugs/K3510.md)).

## What stands in the way

- **The silence** is 70 ms of the 98 above, and up to 115 at a busy site. A shorter one [turns stalls into takeovers](stalls-and-silence.md#the-beat-of-a-busy-machine).
- **The backlog is work.** The oldest call ends 85 to 100 ms after the vote, with both cores full. The store's fold took over half of the slaves' core for 100 ms of that in both traces.
- **The return of the other machine** now misses more than the takeover. It is a member while it loads its whole ledger, folds its copy and compares trails, and commits then take up to 140 ms ([P3420](../bugs/P3420.md)).
- **Handshakes.** One takes 1.2 ms of a core there, so 2,000 callers cannot reconnect to one core in 3 s ([S2700](../bugs/S2700.md)).
- **`drill takeovers --standbys`** could not be judged on this host. With its other cores busy, 0.5.0 missed 696 and 449 of 63,000, and `749389c6` 1,139. Later `749389c6` missed 1,064 and 296 of 57,000, and this work 478 and 851. In the three runs that were read, nearly all fell in the first two seconds or away from any kill.
