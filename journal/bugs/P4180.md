# P4180: an heir that was paused issues keys for a far node that has long been down

**Found by** a model testing the fix of [P3726](P3726.md), on fc8ef192. Release 0.5.0 has it too.

**Promise broken.** KEY26: no key is issued more than 3 s after the slave's node has failed.

**Steps.** `east` is far. Pause it and `west`'s standby, and kill the active machine before it has dropped that standby. Wake the standby 4 s later.

**Expected** `peer_unreachable`. **Got** keys for over a second after it woke, at round trips of 20 and 200 ms. A pause of 6 s gave the same. **Control:** it holds if the standby is not paused.

**Cause.** `Following::on_lead` took the time at which a lead was sent and the time at which it was read for one instant. A lead that had waited in the socket so extended the trust by the length of the pause.

**Fix.** The lead's delay is subtracted. It costs nothing.

**Test.** `nor_does_a_beat_that_has_waited_through_the_heirs_pause` in `crates/lab/sim/tests/scripted/distance/inherited.rs` was seen to fail without the fix.
