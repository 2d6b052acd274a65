# P2431: an heir needed about 12 round trips for its first key of a near stock

**Found by** a model testing failover.

**Promise.** DSK27, and the 200 ms. **Takes** one fault, on busy hosts.

**Steps.** A pair rekeys over 1 ms lines, so its stock is near. The lines slow to 10 ms, the active machine is paused, and the master asks the standby. Expected: a rekey within 200 ms. Got: 196 to 267 ms, in 7 of 8 pauses.

**Cause, traced.** After 70 ms of silence, the round trips were: two for the vote, two for the session, five for pad and a shipment, one for the bind, and one or two for the reply. Only far stocks left ready keys to an heir.

**Fix.** A near stock [earmarks](../decisions/earmarked-keys.md) all but its next few ready keys for the standby, which renumbers them. In virtual time the first key takes six round trips from the end of the silence, where it took 11.6. The script that first showed it took 155 to 162 ms, once [P3511](P3511.md) was mended too.

**Cost.** A burst that reaches the earmarked keys waits for one more commit, about once a minute at most. A stock with under three ready keys has none to earmark, and its heir is as slow as before.

**Test.** `an_heir_gives_its_first_key_after_six_round_trips`, in `crates/lab/sim/tests/scripted/standbys/heir.rs`, fails without the fix.
