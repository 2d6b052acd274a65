# History and `keybraid report`

A refused pair left no trace 30 s after the repair, and nobody could say what an application had used. [The manual](../../docs/history.md) has the definitions and limits.

## Design

- Each run of a process fills one **sheet** an hour in memory. It replaces that sheet, as compressed JSON, in `history.db`. Only that run writes it,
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
