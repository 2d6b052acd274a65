# P460: past a machine's rate of handshakes, new callers hang

**Known issue.** When new connections come faster than a machine can shake hands, their callers wait, for up to 10 s, and get no refusal. Keep connections open, as our clients do.

**Found by** `bench handshakes` on a [slow host](../decisions/gathering.md#where-else-the-time-goes).

**How it shows.** With a node on one core of a busy host, 2,000 pairs opened a connection for each call, twice a second. Of 9,694 calls, 2,788 had no answer within a second. The load generator was short of CPU too.

**Cause.** A 503 can be sent only after the handshake, which is the cost. In a rush the door takes the newest caller first, so the oldest wait.

**Not mended.** The only quick refusal is to close the connection. That was the rule once, after 0.5 s, and it turned away callers that a busy host would have served ([P1](P1.md)). At 0.3 s [as many calls hung](../decisions/handshake-storms.md#what-was-tried-and-dropped).

**Fix to try.** Close waiting connections only once the door's queue has gone on growing for some seconds, which tells a flood from one burst.

**Test.** `bugs/cases/p460_handshake_flood.py`. One script shows it by timing. The other adds callers while the node is paused, and must show it.
