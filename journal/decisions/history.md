# History and `keybraid report`

A refused pair left no trace 30 s after the repair, and nobody could say what an application had used. [The manual](../../docs/history.md) has the definitions and limits.

## Design

- Each run of a process fills one **sheet** an hour in memory. It replaces that sheet, compressed, in `history.db`. Only that run writes it,
  so the higher version wins. A node's two machines copy each other's sheets on a connection of their own, and the report counts each run once.
- Keys are counted from the trail's entries, at the machine that runs the node. Refusals are counted at the machine that answers. Each adds a note to a list, which another thread counts.
- All else is a condition that is sampled from the status once a second: serving, role, alarms, scarce links and discarded reserves.
- `crates/site/history` counts and stores, `crates/operator/report` adds up and words, and `node/src/history` joins them to the daemon. The core gains only `NodeStatus::scarce`.

| Other option (reasoned, not built) | Why not |
|---|---|
| Work it out from the trail | A busy node keeps four days, and it has no 503s |
| Put it in the core's commits | A storm of refusals would load the reply path, and change the store's format |
| A row for each pair and hour | About 60 bytes against the 12 measured, and copying needs a version for each row |
| Count keys at the API | A retry, or a call to both machines, would count twice |
| Availability as a share of calls | One looping client would decide it |

## What the first version got wrong

| It | Now |
|---|---|
| Looked each pair up on the engine's thread, under a lock that a save held while it copied up to 50,000 rows | The engine only adds to a list, and the lock is held for a swap |
| Saved every second, whatever the sheet's size | Every 30 s when idle, and 2,000 rows a second at most |
| Searched the network once for each short destination, in one turn | Destinations behind one cut share a search, and there are 32 at most |
| Let scarce links, which take turns in a wide shortage, fill the sheet | They get half of it, and one that returns within 30 s keeps its row |
| Wrote to a full disk | [S320](../bugs/S320.md) |

500 made-up pairs take 5.9 kB an hour, so 113 MB for 400 days of two machines.

## Forecasts

A link's own drain had swung from 61 minutes to 99 s ([W94](../bugs/W94.md)). The forecast takes a border in its place: the key that it holds and gets, over the demand that must cross it.
It was tried on real Tidewater processes at full load, in a test build on four cores. Three of `s15`'s six links were cut at 30 s.

| Forecast | First refusal | Foretold, in readings from 59 s until then |
|---|---|---|
| Until the pools are empty | 94 s | 98 to 111 s |
| Until they hold 2 s of their rate (chosen) | 98 s | 96 to 101 s |

The first row chose the 2 s, and both have one scenario and seed. An error of 3 s is over 20% once under 15 s are left. `past.test.js` holds it to 20% on a network of four.

In the second run the report had exactly the clients' 383,408 keys and 6,592 refusals. In the first, a build overloaded the nodes, and it had 380 more keys and 923 more refusals than the clients'
rows. A call that is refused after its commit has an entry, and a slave's retries have no row, and [a record of every call](../reviews/upgrades-and-history.md) later showed both.

## A month's report

[The example](../../crates/site/history/examples/month.rs) gives the commands. Its pairs call both machines in every hour, and its relays have no past, so the report names those and exits with 1.
The command itself takes 1 s of CPU, and the rest is the machines' reading of sheets. These are for a test build, with all 108 machines on four cores that other work shared.

| A sheet's totals are stored in | Three reports |
|---|---|
| JSON | 9.8, 11.1 and 8.8 s |
| Postcard (chosen), so a new total must go in the JSON beside them | 6.7, 4.6 and 4.8 s |

Each pair's totals were the same in both.

## Not built, and not measured

- A retired node's history goes with it, and a stock's discarded reserve is not recorded.
- These were not measured: the history's cost to the reply path and to an idle relay, and forecasts with bursty links, critical pairs or full reserves.
