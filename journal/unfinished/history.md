# History and `keybraid report`

A refused pair left no trace 30 s after the repair, and nobody could say what an application had used. `history.patch` has the record, the call
that serves it, the command in four forms, and `docs/history.md`, which gives the definitions and limits. Apply it with `git am -3`. It was tested on `1394d6a6`.

## Design

- Each run of a process fills one **sheet** an hour in memory. Once a second it replaces that sheet, as compressed JSON, in `history.db`. Only that run writes it,
  so the higher version wins. A node's two machines copy each other's sheets on a connection of their own, and the report counts each run once.
- Keys are counted from the trail's entries, at the machine that runs the node. Refusals are counted at the machine that answers. Each takes a lock, and waits for no disk.
- All else is a condition that is sampled from the status once a second: serving, role, alarms, scarce links and discarded reserves.
- `crates/site/history` counts and stores, `crates/operator/report` adds up and words, and `node/src/history` joins them to the daemon. The core gains only `NodeStatus::scarce`.

| Other option (reasoned, not built) | Why not |
|---|---|
| Work it out from the trail | A busy node keeps four days, and it has no 503s |
| Put it in the core's commits | A storm of refusals would load the reply path, and change the store's format |
| A row for each pair and hour | About 60 bytes against the 12 measured, and copying needs a version for each row |
| Count keys at the API | A retry, or a call to both machines, would count twice |
| Availability as a share of calls | One looping client would decide it |

## What has run

- 17 unit tests, clippy on the new and the two program crates, and 55 existing process tests (standbys, upgrade, disk, peers, command line, access).
- The new process test, twice in two, about 24 s: a shortage, a takeover with a wiped disk, then SIGKILL of every machine. Keys, bits and refusals equal the
  clients' own, times are within 2 s, and the cut links are named. It has one client at a time, and is idle for 3 s before each kill.
- By hand: a retried call counts once, a clean stop loses nothing, and a node with a damaged `history.db` serves on while the report names it.
- 500 made-up pairs take 5.9 kB an hour, so 113 MB for 400 days of two machines. One machine adds up a month of them in 0.3 s (test build, busy host, database in memory).

## What has not

The rest of CI, drills, the simulator and the erasure test. Any load, so its cost in latency, CPU and memory is unknown. A month of Tidewater, an hour's turn in a real process,
a power cut, a disk that fills or hangs under `history.db`, an auditor's folder, and the page in a browser. Nothing is fuzzed.

## Next

1. Have someone else check counts under load and faults. A killed machine loses its last second, so they are then not exact. A batch that is committed in the very turn
   of a change of role may count twice or never. A client that calls both machines may be served by one while the other's refusal is counted.
2. Measure the reply path and an idle relay, which now saves once a second. Measure `scarce_links` in the simulator, since every status in a shortage runs it.
3. Keep `history.db` from using the room that the store needs on a full disk.
4. A retired node's record goes with it: export it first. A stock's discarded reserve is not in the status, so only links' are kept. A pair with no call in the period has no row.
5. Add the page to the README's table, and the new file, call and crates to the storage, API and architecture pages.
6. Not begun: the dashboard, forecasts, `audit export --follow`, alarms as log fields, and callers' certificates in the trail.
