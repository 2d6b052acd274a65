# P799: in a lasting shortage, pairs that seldom ask lose rekeys

**Known issue.** In a lasting shortage, pairs of sites that ask only every 10 to 120 s lose rekeys, although that is far under their fair share.

**How it showed.** In a simulated nine-minute rush across one district's six links, at a supply of 0.57, such pairs got 59% of their rekeys. In 0.2.0 they got 72%.

**Found by** a model reading the journal against the code.

**One cause.** Such a stock has no key in hand. If its cheapest path is at its floor just then, it is refused at its source, since no stock gets credit for a detour over links that ration.

**Fix to try.** [A patch](../unfinished/P799.patch) gives that credit to a stock that gets at most 8 bytes a second. Of 372 calls, refusals fell from 21 to none in the test below, and from 15 to 5 with the six links half as fast.
The scarce links delivered 91.3% and 95.1% of their key, against 92.3% and 95.4%. Each is one run, and the other scenarios were not run with it.

**Test.** `sites_that_seldom_ask_would_be_served_in_a_rush` in `crates/lab/sim/tests/scenarios/greedy.rs`.
