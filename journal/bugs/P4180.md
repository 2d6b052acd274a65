# P4180: an heir that was paused issues keys for a far node that has long been down

**Known issue.** The standby must be paused when its partner dies, while the slave's node is down too. The keys are not lost, but cannot be collected until that node is back.

**Found by** a model testing the fix of [P3726](P3726.md), on fc8ef192. Release 0.5.0 has it too.

**Promise broken.** KEY26: no key is issued more than 3 s after the slave's node has failed.

**Steps.** `east` is far. Pause it and `west`'s standby, and kill the active machine before it has dropped that standby. Wake the standby 4 s later.

**Expected** `peer_unreachable`. **Got** keys for over a second after it woke, at round trips of 20 and 200 ms. A pause of 6 s gave the same. **Control:** it holds if the standby is not paused.

**Cause,** by reading. `Following::on_lead` pairs the time at which a lead was sent with the time at which it is read, and `HeardSilences::trusted_until` takes those for one instant. A lead that has waited in the socket so extends the trust by the length of the pause.

**A fix to try.** Subtract the lead's delay, which `on_lead` already works out.

**Test.** `bugs/cases/p4180_paused_heir_trusts_a_dead_node.py`, expected to fail.
