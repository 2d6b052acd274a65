# Upgrades, history and the followed trail

A model that had written none of them tried these on real processes, in a test build on a saturated host. Unless a row says otherwise, there were seven machines, and clients recorded and checked every call.
It found [A370](../bugs/A370.md), [S370](../bugs/S370.md) and [P370](../bugs/P370.md). No key was lost, wrong or repeated, and no ID fell.

## From the real 0.2.0

Each finished upgrade kept its waiting keys, a token, reserves, the trail, and revocations from before and during the wait.

| Trial | Outcome |
|---|---|
| Every machine waits, all go back, and all are upgraded again; also with 40 ms and 3% loss | No file of a waiting machine changed |
| The first upgraded machine is cut off; power is cut while standbys wait | A370. Since its fix, nothing is written and they go back. |
| `finalise` is killed nine times, and three machines with it | Running it again ends it |
| Three at once, from two directories (before the fix) | The nodes serve. Two editions race, and the command asks for `pull`. |
| `--force`, with an old active machine paused | It takes about 40 s. Service returns once that machine is upgraded. |
| A change with the new command, too early (before the fix) | The machines can go back, but the old command refuses the directory, as the manual says |
| The three runbooks, under the load generator | They pass. The rolling one, run before the fix, missed none of 4,000 rekeys. |

## Counts

| Trial | Keys: clients, report | Refusals: clients, report |
|---|---|---|
| Six pauses of an active machine | 1,400, 1,400 | 50, 50 |
| Six stops | 2,109, 2,109 | 2, 2 |
| Six kills, which each lose up to a second | 2,071, 1,967 | 0, 0 |
| Flat out, with syncs of up to 0.7 s | 15,380, 15,742 | 18,496, 18,496 |
| 40 ms and 3% loss, between partners too, and two cuts | 810, 904 | 285, 285 |
| A shortage across an hour's turn, read a day later after a restart | 656, 656 | 640, 640 |

The surplus keys were stored for calls that were then refused: in the fourth row the trail had 439 more than the clients, and just so many expired. Keys `collected` also run over. The manual now says so.
Episodes' ends were within 0.22 s of the clients'. A wiped disk, and then its partner's death, changed no count. Names with formulas, quotes and tags stayed text in CSV and HTML.
Processes did not start under libfaketime, so the rig's shim set their clocks.

**A month of Tidewater** was made-up sheets for 3,000 pairs, with 30,000 episodes, put into 108 running machines on four cores. Since P370, four reports took 7.4 to 8.5 s, with exact totals. The target was 5 s.
The machines spent 23 to 27 s of CPU between them, and none over 1.2 s, so separate hosts should meet it. That and a release build were not tried.

## Forecasts

Two generated networks had 12 nodes and 240 pairs. Times are from the cut. Each forecast was within 20% of the time left, until the last 10 s.

| Network | Cut at its second busiest site | First refusal | Foretold, from 7 s on |
|---|---|---|---|
| `mesh`, seed 5827 | Five links of six | 79 s | 74 to 81 s |
| `rings`, seed 7391 | All three | 46 s | 44 to 46 s |

## The followed trail

It was ended 14 times on a trail of many pages, and then ran through two takeovers. With SIGTERM it had all 181,888 keys. With SIGKILL, since S370, it had all 148,032.
The cursor and the sheets are read by `serde_json` and zstd alone, so they have no fuzz targets.

## Changed checks

| Check | Verdict |
|---|---|
| A dead site's advice may be `evacuate` | As strict: any other command still fails it |
| `once_recovered` waits out `warming_up` | Sound: the 30 s and the final answer are unchanged |
| A new disk's test first waits for its recorder | As strict: only staging |
| A forecast's browser test waits 1.5 × (forecast + 5 s) | As strict: that is just where its assertion would fail |
