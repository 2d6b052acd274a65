# P460: past a machine's rate of handshakes, new callers wait with no refusal

**Found by** `bench handshakes` on a [slow host](../decisions/gathering.md#where-else-the-time-goes).

**How it shows.** With a node on one core of a busy host, 2,000 pairs opened a connection for each call, twice a second. Of 9,694 calls, 2,788 had no answer within a second. The load generator was short of CPU too.

**Cause.** A 503 can be sent only after the handshake, which is the cost. In a rush the door takes the newest caller first, so the oldest wait.

The only quick refusal is to close the connection. That was the rule once, after 0.5 s, and it turned away callers that a busy host would have served ([P1](P1.md)). At 0.3 s [as many calls hung](../decisions/handshake-storms.md#what-was-tried-and-dropped).

**Fix.** A caller among more than 400 gets a TLS alert after 0.4 s ([S2415](S2415.md)). Fewer wait that long only on a starved host ([S11](S11.md)) or with a slow token, and are served in turn unless they keep coming.

[P3600](P3600.md) has the present rule for such a flood.

**Cost.** A burst within 5 s of a flood is treated as part of it. Not timed alone.

**Tests.** `a_lasting_flood_is_turned_away_promptly_…` and `nobody_in_a_crowd_waits_long_…` in `crates/site/https/src/turns.rs`. Both scripts that showed the first seconds held after the fix. `bugs/cases/p460_handshake_flood.py` now looks for the alert on a real process, and needs no timing.
