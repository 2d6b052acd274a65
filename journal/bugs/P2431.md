# P2431: an heir needs about 12 round trips for its first key of a near stock

**Known issue.** Over lines of 10 ms, the first rekey after a takeover takes 196 to 267 ms. A prototype mends that, but missed more at high load, for an unknown reason.

**Found by** a model testing failover.

**Promise.** DSK27, and the 200 ms. **Takes** one fault, on busy hosts.

**Steps.** A pair rekeys over 1 ms lines, so its stock is near. The lines slow to 10 ms, the active machine is paused, and the master asks the standby. Expected: a rekey within 200 ms. Got: 196 to 267 ms. The longer ones were refused once.

**How often.** 7 of 8 pauses, in 2 of 2 runs of the release build. The control, at 2 ms, held. At 5 ms the rekey took 137 to 148 ms.

**Cause, traced.** After 70 ms of silence, the round trips are: two for the vote, two for the session, five for pad and a shipment, one for the bind, and two for the reply. `Source::review_pledge` leaves ready keys to an heir only for far stocks.

**Fix to try.** Set 150 ms of demand aside for the standby, in its memory, and have the heir renumber those keys ([the prototype](../unfinished/heir-with-bound-keys.patch)). That took 151 to 157 ms in 8 of 8 pauses. With all the patches, one pause of four still took 264 ms, which is not traced. Pledging near stocks took 150 to 161 ms, but holds each commit for the standby.

Also, by reading: a stock that was once far keeps its pledge record after it turns near, so its commits stay held.

**Test.** `bugs/cases/p2431_heir_has_no_keys.py`.
