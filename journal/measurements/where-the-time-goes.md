# Where the time goes

## The question

With standbys and tokens, a rekey on Tidewater takes about 7 ms on one 32-core host, and takeovers there miss rekeys. That host's 108 processes share their cores and one disk with the
generator. How much of the wait, and which of the misses, are the product's? And what breaks first as the load rises?

Only separate machines can say. The smallest set that does has one for each of the 96 site machines and 12 relays, two for the link simulators, and eight for the applications.

## The table

Tidewater at full size for 60 s, with standbys and tokens, on a release build of `89a8fba2`. Three figures are for half, 90% and the last.

| | Measured | The limit, and how it was counted |
|---|---|---|
| **A rekey: the typical one** | **21.2 ms**, of which 1.1 is the generator's timer | **10.8 ms**: four bare TLS exchanges of 2.32 ms and two bare syncs of 0.76, in a row |
| The slowest 1%; 0.1%; the longest | 81; 125; 268 ms | The slowest 1% of bare exchanges take 14 ms, and the longest 173 |
| Keys | No violation in 180,000. **15 were late**, 13 of them in the first second. | |
| The sites' medians | 20.1 / 25.8 / 37.8 ms | |
| Start, until ready and in step | 1.28 / 1.48 / 1.73 s | |
| All 48 active machines killed at once, until the standby is active | 73 / 96 / 195 ms | About 7 ms: a reset, and a vote of two exchanges and two syncs |
| Each paused in turn, likewise | 83 / 117 / 152 ms | 50 to 70 ms of silence, by choice, and the vote |
| The mean rekey, 25.6 ms | 12.0 for commits, 6.2 for the standby's confirmations after them, 6.0 on the applications' lines, 1.1 for the timer, and 0.35 in queues, the engine and replies | |
| An active machine's two cores | 6% computing, 12% sending (with the tunnel and the probes), 3% stolen and 79% idle, at the median. It is in a sync 8% of the time. | |
| Why the last were last | Stalled virtual machines: a bare sleep was late at one of its sites for 96% of the slowest 1%, and for 10% of typical rekeys | |

**The machines wait, for round trips.** A rekey makes seven in a row, where four are needed.
