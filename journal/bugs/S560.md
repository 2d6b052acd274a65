# S560: a restarted node is slow to fetch a backlog from a far recorder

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

**Fix.** Pages after the first have 64 kB, and a question for one is repeated only after twice the time that the last took. A restart, a recovery node and the keepers' deposits share that rule, in `repeating.rs`.
Keeping many pages in flight would have needed a new message. With 40,960 keys and an empty disk, a node at 150 ms now serves within 30 s.

**Cost.** Other messages can wait behind 64 kB on that line. A larger backlog still takes longer, as does a line that carries less.

**Tests.** `a_backlog_comes_back_from_a_far_recorder_…` in `crates/lab/sim/tests/scripted/waits.rs`, and `the_seeds_of_w561_and_s560_pass` in `crates/lab/sim/tests/search.rs`.
