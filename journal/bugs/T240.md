# T240: an earlier shortage excuses a bystander's needless refusals

**Found by** the independent check of [T210](T210.md)'s fix, with an edited history.

**How it shows.** One link is short throughout. An unrelated one is cut for the first 150 s, then stores 80 s of its demand, and is cut for 70 s more. The nodes serve all 2,800 rekeys of that last cut.
When the history is edited to refuse them, the judge sheds every one. It counts them all as misses without the first cut, or without the other link's shortage.

**Cause.** The judge's, not a node's. T210's fix compares all key with all demand since the run began. Demand that was refused long ago stays in that sum, and hides key that has been stored since.

**Fix.** A bystander must also be short if, before the window, each pair of sites counts with what it got.

**Test.** `nor_does_an_earlier_shortage_of_the_same_pairs` in `crates/lab/check/tests/shortage.rs`.
