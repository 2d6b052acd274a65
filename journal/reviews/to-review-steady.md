# Changed checks to review: CI, and the browser and process tests

| Check | Before | Now | Why |
|---|---|---|---|
| Where CI's steps run | The browser tests and the package on the disk. Most on one loopback. | In memory, and each step with its own loopback and process IDs. The audit stays on the disk, after a `sync`. | The build's writes stalled nodes, and a stopped network's ports could be taken |
| The browser's pages | Animated | With reduced motion | No test looks at the animation |
| `keepRekeying` | Paused 100 ms after each rekey | Ten a second by the clock, which is more | Its demand followed its calls' latency, and forecasts assume a steady one |
| Keys flow while cut and after repair | Any before the repair, and more since | Waits for a new one while cut, and another after the repair | Keys from before the cut passed the first half |
| A cut link's cross | Read the title at once | Waits for it | The page fetches before it draws |
| Slow does not compound | The last notice of a double click | One of the two replies says that it changed, and a third click gets the notice. Still one line in the log. | Replies come in either order |
| The charts survive a reload | Counted `L`s, and waited without limit | Counts points, across gaps too | |
| A site's forecast | 42 s of reserve. Passed with no shortage on record. | 48 s, for the higher demand. Needs a shortage. Still 20%. | |
| A shortage is foretold | Six clients at once | Three, the warning, then six | One refusal hides the warning for 15 s, which was all of its time |
| A pair's own want | Stopped at any refusal, and read the other pair once | Stops at `rate_limit`. Waits for the other pair, and checks that the first is still refused then. | |
| The headline stays red | 20 looks, however long they took | Until 25 s after the refusal | A pair is listed for 30 s |
| A shortage is one cause | Counted at once | Waits for one | Alarms come at different times |
| Each machine's role | Assumed that the first machine is active | Hands over to it if not | A stall can swap them |
| `a_node_that_was_down_has_the_deltas…` | The first final answer is 401 | The same, but one connection may be closed first | A revocation closes open connections, as documented |
| `served_after_a_crash`, `a_lost_disk_does_not_forget_a_keeper…` | Failed on `overloaded` | Ask again after it. The keys, and three `catching_up`, are still required. | Any stall of the host gives that refusal |
