# P212: modest pairs are refused when links deliver in bursts

**Known issue.** In a shortage on links that release key seconds apart, a pair that asks for a fifth of its share can lose a third of its rekeys.

**Found by** an independent test, in the simulator, at a supply of 0.57 with a burst every 5 s. Pairs that shared a stock with greedy ones were served 71% of the time, and those with a stock of their own 90%.
On smooth links the figures were 98.6% and 99.8%, and 91% for a pair that asked for 2,048 bits every 10 s.

**Cause.** Not traced. Probably greedy pairs empty the links and the stock before the next burst, so that a modest claim finds nothing.

**Fix to try.** Keep back what modest pairs take in one burst, as a [far stock](P210.md) keeps a second's worth.

**Test.** `bugs/cases/p212_modest_pairs_on_bursty_links.py`, which is expected to fail.
