# Where a takeover's time goes at 70% of the peak

**The misses are about halved, and the aim of none is not met.** A kill now misses few rekeys, but a pause of the masters' machine still misses about 2,000.

## The case

[`takeover_at_peak.py`](../measurements/takeover_at_peak.py) is [the earlier case](../measurements/takeovers-after-the-loop.md#a-takeover-at-70-of-the-peak), which had no script: 2,000 pairs with tokens, and in 26 s a kill and then a pause of each site's active machine. Site `a` has the masters.
Only 8 cores were free, so each machine had **one**, where it had had two. The figures cannot be compared with the earlier ones.

The nodes were one build in the dev profile, with [a switch for each change and a trace](../unfinished/takeover-trace-and-switches.patch) of every 25 ms. The generator was always the old release build.
The host's other 24 cores had a load of 130 to 290, and closed loops gave 9,125 rekeys a second with those nodes, but 7,565 and 4,650 with the quicker release build. So every run below has the same load, 70% of 9,125, and differences under twofold mean little. Files were on tmpfs unless it says otherwise.

## The trace

The guess was that calls wait for commits and the partner, on idle cores. **It was wrong.** The heir's one engine thread is full from the vote until the backlog has gone, and an average over all cores hid that. A commit looks slow since its end waits for a turn.

This is a kill of `a`, with times from when its standby stops following. The starting turn and the first keys are from three to five runs, and the other steps from one or two traces.

| Step | Before, ms | After | What it was |
|---|---|---|---|
| Until the standby knows | -40 to 0 | The same | The kernel frees the dead process's memory, and then closes its sockets. A pause takes 70. |
| The turn that starts the node | 37 to 50 | 12 to 14 | Log lines and pages that the standby had left unloaded, at 3 µs each |
| A session, and a shipment | 60 to 80 | 50 to 70 | About ten round trips, each behind a turn. A turn had 64 new calls, three passes over all that waited, and 1,024 keys of the ledgers' comparison. |
| Binding | 55 to 70 | About 20 | **One bind for each waiting call**, each of which wrote its page again, at both nodes |
| Commit, recorder and replies | 40 | 30 | 800 to 1,400 replies at once |
| So the first keys leave at | 230 to 253 | 137 to 182 | Calls are refused at 190 |
| Refusals afterwards | Until 340 | Fewer | The backlog's waits counted as a queue, and up to 1,700 calls were refused by an **empty** engine |

For the next half second or more, both nodes compare ledgers. That unpacked every page, so it grew with the minute of read keys that tokens keep, and took most of each turn.

A hung disk had a cause of its own, [P2250](../bugs/P2250.md): 200 ms in which the heir waited for that very disk.

**The partner's return is not the cause.** The copy of the state takes 0.2 to 0.7 s, and no rekey that fell due in the 5 s after a return was late in the old release build. The comparison of trails that follows takes half of the active machine's core for about 100 ms with each page, for many seconds. It made one pause worse by falling at the other site just then.

## The changes

Turns on the quiet cores were too few to time each change alone three times. So each is shown by the part of the trace that it acts on, in runs that had others too.

| Change | Its own gain |
|---|---|
| With a standby, a log keeps 2,048 lines, not 8,192 | The starting turn took 25 to 43 ms, from 28 to 64 |
| And a standby loads pages early from 16, not 128 | With that, 12 to 30 ms. **Alone it gained little** (26 to 35 ms), since the logs were the rest. |
| In a queue of 64, like calls share a bind, and a stock with no ready key passes over its queue less | From the start of the node to the first keys, 129 to 157 ms in one run, from 191 to 235. Not timed apart from each other or from the next. |
| A comparison reads packed pages without unpacking them | No gain that this case could show, by the engine's time in the first second. It no longer triples the memory of every idle key. |
| A burst may wait 90 ms with a partner too, not 50 | Refusals fell from 1,099 to 241, in one run each. An earlier try gained nothing, since the calls were then late instead. |
| A machine that gives way for its disk stays unfit | See the hung disks below |
| *Not kept:* a queue beyond the line ends when no call is left in it | Beside the longer burst it showed no clear gain, and an overload took 1.4 s to end in both runs. It is switch `E` of the patch. |
| *Not kept:* comparing ledgers four times more slowly | The pause of `b` missed 0, against 145, in one run each. The best run of all, which missed 52, had this and `E`, but the host had just grown quieter. Every restore would take longer. It is switch `P`, and worth a trial on a quiet machine. |

## Results

In the first two rows runs alternate, the old first, and so they do on a disk. Each cell is the rekeys missed, of 166,088. No run broke a promise.

| | All | Kill `a` | Kill `b` | Pause `a` | Pause `b` | Longest, ms |
|---|---|---|---|---|---|---|
| Before | 5,196; 5,548; 6,497 | 1,298; 1,409; 1,581 | 250; 252; 549 | 2,740; 2,926; 3,026 | 908; 954; 1,324 | 465; 534; 560 |
| After | 3,095; 3,181; 2,159 | 461; 39; 1 | 5; 60; 12 | 2,554; 2,676; 1,723 | 75; 406; 423 | 472; 471; 375 |
| After, with `E`, in a row | 3,727; 2,204; 269 | 0; 1; 3 | 10; 2; 0 | 2,453; 2,007; 266 | 801; 194; 0 | 460; 459; 275 |
| On a shared disk, before | 8,478; 5,799 | 2,548; 2,557 | 118; 0 | 3,503; 2,773 | 2,301; 469 | 598; 547 |
| On that disk, after, with `E` | 3,338; 2,672 | 850; 655 | 0; 0 | 2,488; 1,894 | 0; 123 | 504; 409 |

**A last pair went the other way:** 3,402 before, and 20,150 after, and then 13,444 with `P`. A build on all 32 cores began at about the second of those. The median wait rose from 9 to 59 ms, and the nodes got 2.05 and 1.77 cores, so that is the likely cause. They could not be repeated.

| Hung disks | At `a` | At `b` |
|---|---|---|
| The old release build, at 7,000 a second | 4,216; 4,237 | 949; 103 |
| Before | 912; 4,556 | 1,092; 351 |
| After | 744; 768 | 0; 2,048 |

The 2,048 is not traced. A hung disk is found only after 95 ms, which leaves even less time than a pause does.

The nodes used 2.36 to 2.49 cores before, and 2.37 to 2.41 after.

At twice capacity (`bench overload --standbys --duration 16 --capacity 7500`), nothing changed beyond the noise:

| | Served, of capacity | Calls over 200 ms | Critical rekeys refused | Normal after, s |
|---|---|---|---|---|
| Before | 70%, 80% | 3.5%, 4.6% | 183, 74 | 1.2, 0.2 |
| After | 75%, 73% | 5.1%, 5.0% | 10, 56 | 0.4, 0.1 |
| After, with `E` | 82%, 67% | 4.9%, 4.4% | 208, 52 | 1.4, 1.4 |

## What stands in the way

- **A pause leaves 130 ms of a call's 200, and an heir needs 110 to 200 for its first keys.** It starts with no session and no bound key. [Pledging a busy near stock](takeover-with-a-backlog.md#what-was-not-built) would leave a session and a commit.
- **A backlog drains at the spare 30%.** After a stop of T at 70% load, the queue lasts 2.3 T, and the slaves' calls then come all at once. Their site's line reaches 50 to 80 ms, and each call that waits 20 ms is put to both machines. So a miss-free takeover needs T under about 120 ms in all, at this load.
- An heir's stock can run dry again just after its first keys, since it has yet to measure its demand. One trace showed a second stop of over 100 ms.
- The store's folding and the trail's pages share the engine's core here, in spells of 20 to 100 ms. A lower priority was not tried, since they hold the lock that erasure needs.
- On separate machines, a paused hub's heir refused 40% of its calls for 3.5 s, with the old build. Its slow calls waited for key and binds too, but that was not run again.
- Reconnecting was not worked on.
