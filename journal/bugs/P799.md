# P799: in a lasting shortage, pairs that seldom ask lose rekeys

In a lasting shortage, pairs of sites that asked only every 10 to 120 s lost rekeys, although that was far under their fair share.

**How it showed.** In a simulated nine-minute rush across one district's six links, at a supply of 0.57, such pairs got 59% of their rekeys. In 0.2.0 they got 72%.

**Found by** a model reading the journal against the code.

**Cause.** Such a stock has no key in hand, and its floor was less than one key below a greedy stock's. So it was refused whenever a greedy one had just been served.

**Fix.** It may take up to a second of what a dry link has set aside: its savings, and half of what it leaves for critical stocks that start then (`Quote::lent`). [The decision](../decisions/slow-pairs.md) has the figures, and what lost.

**Cost.** A critical stock that starts in a shortage is sure of a quarter of a second of each link, where it had half.

**Test.** `sites_that_seldom_ask_are_served_in_a_rush` in `crates/lab/sim/tests/scenarios/greedy.rs`.
