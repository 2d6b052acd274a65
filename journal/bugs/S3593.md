# S3593: after every node is restored, a shielded pair that asks for batches can get only `shortage` for over 30 s

**Found by** the fault search, on seed 91410874, one of 11,000 ordinary seeds. A ring of seven has every disk put back, a link retired and three links' devices replaced, and the pair's slave moves.

**Promise.** Service returns after the last fault.

**Cause,** traced. It needs no fault. Bulk gives way only on a link that has carried a higher class. Here shielded bulk kept the ring's thinnest link at about 1.6 kB above its hold, and the normal pair needed a shipment of over 1 kB above its floor. It was refused at its source, so the link never saw it, and bulk never gave way. On a plain diamond, a flood of bulk refused 75% to 83% of a normal pair's keys of 8,192 bits.

**Fix.** While bulk is being refused more than a fifth, it leaves the largest key and 0.6 s, even where no higher class has been seen.

**Cost.** A flood loses that key once.

**Tests.** `a_flood_of_bulk_leaves_room_for_a_normal_pair_with_large_keys`, in `crates/lab/sim/tests/scenarios/refusals.rs`, has the diamond, which was refused so without the fix. `the_seed_of_s3593_passes` is in `crates/lab/sim/tests/search.rs`. The test of the diamond was seen to fail with the fix taken out.
