# P31: one neighbour's slow disk stopped every pair within a lone node

**Found by** a model testing the fixes of [L33](L33.md) and [W5](W5.md), which caused it.

**How it showed.** A node had two neighbours, and syncs at one took 60 to 300 ms. About 19 in 20 calls between the node's own applications got `overloaded`.

**Cause.** A memo that was 50 ms behind the other made the call start again, and with two neighbours it asked the same two.

**Fix.** A slow keeper is dropped that early only if two others can do as well. Otherwise the call waits while it has time, and then starts again without that keeper, which for 3 s is used only as a last resort.
A pair that needs two shares waits to the end.

Keeping the stored share under a new memo would save starting again. But the slow keeper's memo would name the same key, and a lost disk could then rebuild the wrong bytes.

**Cost.** While one of only two neighbours takes over 140 ms for a memo, keys have one share and are marked as single-path. Pairs that refuse those are refused once it takes the whole call.

**Tests.** `one_neighbours_slow_disk_costs_no_rekey` and `a_pair_that_needs_two_shares_waits_for_a_slow_keeper` in `scripted/keepers.rs`.
