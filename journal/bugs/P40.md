# P40: shares of keys that had been sent were restored at any price

**Found by** a model testing the core on real processes. A slave at its master's node took 6,000 keys with no sign of reading. Their keeper lost its disk, and a pair there was refused as `shortage` for as long as the shares took.

**Cause.** Only the key was marked as sent, and not its [shares](L33.md), so they went as uncollected keys do.

**Fix.** The shares are marked with it, and the keepers are told, for when the node loses its own disk.

**Cost.** A record at each end for each share of a key that is sent and not seen to be read.

**Test.** `the_shares_of_keys_that_were_sent_give_way_after_a_lost_disk` in `scripted/keepers.rs`.
