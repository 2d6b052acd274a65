# P3511: a stock that was once far kept an old pledge, and its heir started with no key

**Found by** a model testing takeovers, which ran P2431's deleted script on `93bc404b`.

**Promise broken.** DSK27, and the 200 ms. Earlier builds earmark nothing, so this is what the fix leaves.

**Takes** a second takeover, or a slow spell and then a first.

**Steps.** A pair rekeys 50 times a second. The lines to the slave's node take 40 ms for 5 s, and are then quick for 8 s. Pause the active machine, and ask the standby.

**Expected.** The heir renumbers an earmarked key.

**Got.** It has none, and the call waits for a shipment: 3 of 3 runs. With no slow spell, 0 of 2.

P2431's own script meets it at every second pause, also after 20 s of calm. On quiet cores the first rekey then took 264 to 278 ms in 11 of 11 such pauses, and was first refused as `overloaded` in the three that were traced. The pauses between took 134 to 152 ms over the same 10 ms lines.

**Cause,** by reading. `review_pledge` renews a pledge only while the stock may be far, and deletes it only on a withdrawal. So a stock that is near again keeps a pledge whose keys have all been issued. `review_earmarks` does nothing while `has_pledged`. An heir that needs no shipment probably has too few quick answers to bear out `presume_near`, and so pledges once its standby is back. That step was not traced.

One call in another key size, which makes the source renumber, cures both cases: 2 of 2 runs of the first, and 143 to 148 ms at all four pauses of the second.

**Fix.** A stock that is near withdraws its pledge. This script then held, and P2431's took 155 to 162 ms at all four pauses.

**Cost.** Its session waits for one commit as it turns near.

**Test.** `so_it_does_if_the_stock_was_far_for_a_while`, in `crates/lab/sim/tests/scripted/standbys/heir.rs`, fails without the fix.
