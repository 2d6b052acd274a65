# P2439: a pair's first call across a wide mainland can get `warming_up`

**Known issue.** The next call is served. A call for `status` a second ahead avoids it.

**Found by** a model [simulating 5,000 nodes](../decisions/simulating-a-continent.md#where-it-stands). In ten seconds, 138 of 1,091,394 rekeys missed on the mainland. Nearly all were first calls.

**Cause.** Those 138 were not traced. On an idle ring, a first call takes about 32 ms for each 1,000 km of its path, since it must open a session, book links and bind a key in turn. So one across 7,200 km runs out of time.

**What a fix needs.** Fewer round trips, which is a new protocol, or key in stock between every two cities.

**Test.** `a_first_call_would_be_served_across_the_whole_mainland`, in `crates/lab/sim/tests/scripted/areas.rs`.
