# L1493: `Owners` leaves before its commit, and a revocation erases another pair's key

**Found by** a model looking for [K1363](K1363.md)'s mistake elsewhere. It has been shown only in virtual time, with no bad disk.

**Promise broken.** An acknowledged key can be collected.

**Cause.** A source told its destination whose a key was 2 s after the call, even if that commit had not ended. An heir then issued the key to another pair. Revoking the first master erased it, and the slave got 400.

**Fix.** Wherever there may be an heir, the [outbox](../decisions/outbox.md) holds `Owners` until the commits that were hurried before it have ended. The judge follows `Owners`.

**Cost.** It asks for no sync. `Owners` may leave a sync later, and so in a packet of its own.

**Test.** `a_revocation_erases_no_key_that_an_heir_has_issued_to_another_pair`, in `scripted/distance.rs`. Beside it, the judge catches the planted bug.
