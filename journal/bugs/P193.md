# P193: retiring one link suspends guarantees that would have survived its cut

**Closed.** Guarantees that had room all lose their backups on a full link before any loses its path. Booking also tries the old rooms, with each backup in the place of its broken path, which always fits after one loss.

**Found by** a model [testing deltas and guarantees](../reviews/deltas-and-guarantees.md).

**How it showed.** Six guarantees shared three paths, during a critical overload. After `retire-link`, the first two kept a path and a backup, and the other four were suspended, down to one of 26 bits a second.
Those got 1 of 822 keys in the next 20 s, although the two paths that were left had room for all six.

**Test.** `no_loss_overloads_a_link_or_stops_a_protected_guarantee` in `policy/booking.rs`.
