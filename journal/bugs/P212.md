# P212: in a shortage on bursty links, modest pairs lose up to 7%

**Known issue.** In a shortage on links that release key seconds apart, a pair that asks for a fifth of its share can lose up to 7% of its rekeys.

**Found by** an independent test, in the simulator, at a supply of 0.57 with a burst every 5 s. Pairs that shared a stock with greedy ones were served 71% of the time, and those with a stock of their own 90%.
On smooth links the figures were 98.6% and 99.8%, and 91% for a pair that asked for 2,048 bits every 10 s.

**Cause.** Greedy stocks emptied the links before the next burst, so that a modest claim found nothing.

**Fix, in part.** They are now [paced](../decisions/pacing-between-bursts.md). Over five seeds the modest pairs are served 93.1% to 98.7% of the time, where the aim is 99%. The rest was not traced.

**Test.** `bugs/cases/p212_modest_pairs_on_bursty_links.py` holds at 90%, and is expected to fail at 99%.
