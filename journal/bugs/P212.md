# P212: in a shortage on bursty links, modest pairs lost up to 7%

In a shortage on links that release key seconds apart, a pair that asks for a fifth of its share could lose up to 7% of its rekeys.

**Found by** an independent test, in the simulator, at a supply of 0.57 with a burst every 5 s. Pairs that shared a stock with greedy ones were served 71% of the time, and those with a stock of their own 90%.
On smooth links the figures were 98.6% and 99.8%, and 91% for a pair that asked for 2,048 bits every 10 s.

**Cause.** Greedy stocks emptied the links before the next burst, so that a modest claim found nothing.

**Fix.** They are [paced](../decisions/pacing-between-bursts.md), which left 1.3% to 6.9% refused. The rest had a second cause. Pairs of one stock were ranked by what they had lately had, and after a few seconds without key the greedy had had less.
Now a pair that asks for little goes first, and [the stock keeps keys for it](../decisions/fair-queues.md).

**Tests.** `bugs/cases/p212_modest_pairs_on_bursty_links.py` holds at 99% on five seeds. `a_modest_pair_of_a_greedy_stock_…` is in `crates/lab/sim/tests/scenarios/greedy.rs`.
