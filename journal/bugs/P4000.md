# P4000: past the door's capacity, callers that dial for each call get few rekeys

**Known issue.** If callers open a connection for each call, and a host cannot shake hands with them all, most of its handshakes can go to rekeys that fail. Just past that capacity, this release served about a third fewer in time than 0.5.0 in one benchmark. Keep your connections.

**Found by** `bench handshakes`, which served about 0.7 of what 0.5.0 did in [one benchmark](../measurements/limits-beside-0.5.0.md).

**Cause.** A rekey needs two handshakes, and the door cannot tell a slave from a master before its handshake. So it turns away slaves whose masters' handshakes are spent. Refusing a master afterwards saves only the second.

The gap to 0.5.0 is not traced. Builds without [P3603](P3603.md)'s rule served no more. The likely cause is that 0.5.0 leaves a fifth of its callers in silence for a second, which keeps their pairs from asking.

**Tried.** Counting the wait for a core once or six times, not twelve, did no better [over all runs](../measurements/limits-beside-0.5.0.md#handshakes). Nor did single runs with no pacing at the door, with the newest caller always first, or with no pauses.

**Test.** `a_flood_of_rekeys_would_not_waste_the_doors_turns` in `crates/site/https/src/turns.rs`. At five times capacity it serves 10% of that, and a door that chose at random would serve 47%. It shows the waste, and not the gap to 0.5.0. On real processes that load got 44% to 67% of a closed loop's rate, which is too unsteady for a check.
