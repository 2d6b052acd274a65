# P110: bulk is refused on young links that have key to spare

**Found by** the scenario test below, once views had changed its timing.

**How it shows.** Three nodes have links of 20 kbit/s, and 40 of 100 pairs are bulk. Up to 40 of 6,000 rekeys are refused.

| Seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|---|
| Refused before views | 0 | 0 | 0 | 19 | 1 | 18 | 0 | 12 |
| With views | 6 | 40 | 0 | 0 | 0 | 13 | 0 | 0 |

**Cause.** In seed 0 a link's burst came late, 20 s after the start. Both paths were then at bulk's floor, with 21 and 29 kB in hand.

**Fix.** Bulk no longer leaves a band of 15 s. See [lots-and-bulk](../decisions/lots-and-bulk.md).

**Test.** `bulk_is_served_on_young_links` in `crates/lab/sim/tests/scenarios/classes.rs`, on all eight seeds.
