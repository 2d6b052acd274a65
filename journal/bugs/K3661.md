# K3661: a slave's node that had just started served any expired key

For 4 s it served any key that its source had yet to end. So it did for 4 s after it had offered a key of that stock to a recovery node or a master's new home.

**Found by** a model that fixed [K3220](K3220.md).

**Cause.** This run or the last may just have given the key to its master's retry at another node ([L623](L623.md)). The slave must then have it too. Which keys were offered is not stored, so all were spared.

**Fix.** Only a master that has moved or has a recovery node can retry elsewhere, so no other's keys are spared (`Ledger::hurry_if_expired`). [K4041](K4041.md) is left.

**Cost.** In those 4 s too, a call for a key that is past its end waits a round trip, or a second if its source is silent.

**Test.** `nor_does_one_that_has_just_started`, in `crates/lab/sim/tests/scripted/delivery/ages.rs`. It fails without the fix.
