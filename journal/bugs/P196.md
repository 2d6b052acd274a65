# P196: guaranteed keys are refused in a cut that follows another link's repair

**Closed.** To guaranteed stocks, a link that has key coming and has under half of what it should hold for them is now dear.

**Found by** a model [testing guarantees](../reviews/deltas-and-guarantees.md). On real processes a shielded pair lost 31 and 40 rekeys in 3 to 4 s, in two runs of three.

**Cause.** A repaired link has yet to ration, and the one beyond it has filled during the cut, so their path is by far the cheapest. Guaranteed stocks then spend all of the repaired link's inflow, and leave that of other links to the critical class. It stayed under 1 kB for 30 s, where it should hold about 6.

| In `simulate`, on five nodes | Seeds with a guaranteed key refused |
|---|---|
| Before | 5 of 8 |
| The link's usual level scaled by the square of its fill | 7 of 8 |
| What it lacks counted as a debt, 16 times over | 1 of 8 |
| That, and its usual level taken as none | 0 of 12, but Tidewater's critical refusals in an overload rose by 15% |
| The same, only below half of the mark | 0 of 12. They rose by 2.5%, from 74,721 to 76,592. |

With the last, the real processes refused no guaranteed key, and nor did that run of Tidewater. Its checker counted 5,827 of the critical refusals as needless before, and 8,059 after. It makes no allowance for key that is held from that class.

**Test.** `nor_through_a_cut_that_follows_a_repair` in `scenarios/guarantees.rs`.
