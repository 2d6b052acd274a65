# P1542: a local shortage left its worst pair of sites just under 80% of a fair share

**Found by** `a_local_shortage_is_shared_fairly_and_ends_with_its_repair` in `crates/lab/sim/tests/scenarios/scarcity.rs`.

**Cause.** The fix of [L1260](L1260.md) moves each reply by 0.7 ms, and the run takes another course. With only that wait turned off, seeds 1 and 2 have exactly release 0.4.0's refusals, so no other change has a part in it.
The wait does not look unfair in itself, since two other seeds gain a point. The margin was thin: a link [saves](../decisions/long-runs.md#saving-for-the-end-of-a-shortage) 6% of what it carries, and the rationed pairs pay for all of that.

| The worst pair of sites, in the test's scenario | Seed 1 | 2 | 3 | 4 to 6 |
|---|---|---|---|---|
| Release 0.4.0 | 85% | 82% | 82% | 86%, 82%, 84% |
| With the wait | Just under 80% | 83% | 83% | |
| Without the wait | 85% | 82% | | |
| `saving_share = 0.045` | 87% | 85% | 86% | |
| `rationed_horizon_s = 30` | 83% | | | |

**What failed.** Saving 4.5% passes this test, and fails `a_shortage_does_not_come_back_with_the_next_dip`, whose keys are shielded: 39 pairs of sites are late, where it allows 32. The other 54 scenarios pass. Smaller lots refuse 2% more, and one seed cannot show that they gain anything.

**A first fix** saved 5.3%, the first value tried between the two. That was tuning to the tests, and the next change to supply failed one of them again.

**Fix.** A link saves 4.5% of what it carries for plain stocks, and 10% for shielded ones, which need it. The second was chosen on eight loads that the test does not use:

| Saved for shielded stocks | Pairs of sites that are refused late, in all eight |
|---|---|
| Nothing | 83 |
| 3% | 73 |
| 6% | 26 |
| 10% | 16 |

One load's count varies by about 2.5 either way. Release 0.4.0 had 23 in six other loads, which is the test's limit, so it passed by chance too.

**Cost.** Shielded pairs lose a tenth of the scarce key in a deep shortage, until the links have saved 8 s.
