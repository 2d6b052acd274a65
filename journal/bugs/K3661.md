# K3661: a slave's node that has just started can serve an expired key

**Known issue.** For 4 s it serves any key that its source has yet to end. So it does for 4 s after it has offered a key of that stock to a recovery node or a master's new home.

**Found by** a model that fixed [K3220](K3220.md).

**Cause.** This run or the last may just have given the key to its master's retry at another node ([L623](L623.md)). The slave must then have it too. Which keys were offered is not stored, so `Expiring::holds_up` (`stock/ledger/expiring.rs`) spares them all.

**A fix to try.** Offer no key that is within 4 s of its end by the destination's own count, and then spare none. That would refuse a retry at a recovery node which is served today, for up to ten minutes after the key's end, so it was not done in haste.

**Test.** `nor_would_one_that_has_just_started`, in `crates/lab/sim/tests/scripted/delivery/ages.rs`.
