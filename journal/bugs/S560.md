# S560: a restarted node is slow to fetch a backlog from a far recorder

**Known issue.** A node with no standby that restarts with many unfinished keys refuses every call until it has their deeds from its recorder. After a lost disk, 40,000 take 10 s at a round trip of 20 ms, 31 s at 60 ms, and minutes on a far and lossy line. Fetching deeds from keepers can jam such a line for as long, or longer.

**Found by** the fault search: `keybraid search --seed 8796154032583`. At 150 ms and 1% loss, that node still answers `catching_up` 200 s after the last fault.

**Cause.** A new run asks for one page of 8 kB, or 50 to 80 deeds, in each round trip. It also repeats each question after 20 ms, and every repeat gets the whole page.
At 150 ms each page crosses the line six to ten times, which slows a lossy line further.

| Round trip | Disk | First key, with 40,960 just issued under tokens |
|---|---|---|
| 2 ms | Empty | 1.2 s |
| 20 ms | Empty | 10.4 s |
| 60 ms | Empty | 30.8 s |
| 60 ms | Kept | 7.1 s |

These are in virtual time. A recovery node fetches a lost site's deeds in the same way, so calls with tokens should wait as long there. That was not measured.

In seed 8796190022311 a node with an empty disk asks its keepers for their deposits, about 50 times a second each. Their answers fill the same kind of line, so that votes from them come 14 s late. That too still lasts 200 s after the last fault.

**Fix to try.** Keep many pages in flight, and repeat a question only after a round trip.

**Tests.** `a_backlog_would_come_back_from_a_far_recorder_…` in `crates/lab/sim/tests/scripted/waits.rs`, and `deeds_would_come_back_from_keepers_…` in `crates/lab/sim/tests/search.rs`.
