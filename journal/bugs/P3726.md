# P3726: an heir issues keys for 3 s for a far node that has long been down

**Found by** a model checking a record of clients, on bc15efe4. Release 0.5.0 has it too.

**Promise broken.** KEY26: no key is issued more than 3 s after the slave's node has failed. [P2447](P2447.md) is only about those first 3 s.

**Steps.** `west` has a standby, and `east` is a round trip of 20 ms away. Rekey for 4 s, and pause `east`. Wait 5 s, until Alice gets `peer_unreachable`. Kill west's active machine, and go on calling.

**Expected** `peer_unreachable`. **Got** keys for 3 s more.

**How often.** 20 of 20. It also showed with SIGTERM for the kill, and with `east` killed. With both of those it showed in 1 of 4. **Controls:** it holds if the roles stay, or if `east` is near.

**Cause.** The heir inherits the pledged keys, and counted the 3 s from its own start. Only the active machine knew how long `east` had been silent.

**Fix.** The active machine lists for its standby each far destination that has been silent for 0.4 s, with the time at which its trust ends (`core/src/silences.rs`). An heir that has yet to hear a destination keeps to that time. It takes any other to have been heard half a second before its partner last spoke.
Withdrawing the pledge would have left up to 6 s, and cost the heir its ready keys.

**Cost.** One more kind of order between a site's machines, on a beat and at most every 100 ms. Release 0.5.0 skips it, and as an heir still counts from its start. An heir has up to 2.5 s to hear a busy destination, and about a second for an idle one, where it had 3 s. Its calls for that node then wait for the session.

**Test.** `a_change_of_machines_does_not_renew_the_trust_in_a_silent_destination` in `crates/lab/sim/tests/scripted/distance/inherited.rs` was seen to fail without the fix.
