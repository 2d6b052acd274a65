# P4181: after a hand-over, keys are issued for a dead node that once seemed far

**Found by** a model testing the fix of [P3726](P3726.md), on fc8ef192. Release 0.5.0 has it too.

**Promise broken.** KEY26: no key is issued more than 3 s after the slave's node has failed.

**Steps.** Alice asks for a key while `east` is 40 ms away. Its line becomes short, and Carol goes on asking. Pause `east`. After 4 s, send SIGTERM to `west`'s active machine.

**Expected** `peer_unreachable`, which the old machine gave. **Got** 24 keys for Alice from the heir.

**How often.** 3 of 3, and 2 of 3 if `east` hands over to a nearer machine. It showed in 1 of 3 on a busy host with no long line at all, where Alice made the first call for `east`. **Controls:** it holds if the line stays long, or after SIGKILL.

**Cause.** `Stocks::far_trusts` told the standby only of stocks that may be far, and an heir takes any other's destination to have just been heard. But Alice is still stored as a regular, a hand-over passes on the ready keys, and the heir knows no round trip. So it treats the stock as far.

**Fix.** A near stock that has regulars is listed too. That costs a few bytes on a beat while its destination is silent.

**Test.** `a_hand_over_does_not_renew_the_trust_in_a_silent_destination_that_was_far` in `crates/lab/sim/tests/scripted/standbys/heir.rs` was seen to fail without the fix.
