# Meeting an overload before its queue is long

## The problem

With [a bound on the admitted rate](cheap-refusals.md), a site with a standby still answered thousands of calls late at twice its capacity, and served a third to two thirds of that capacity. A trace of each machine's queues showed why ([P3602](../bugs/P3602.md)).

Unless stated, each figure is one run of `bench overload`'s traffic with a peak of 2 to 5 s, all machines on two cores, and a capacity that was fixed beforehand. **The host was shared, and one build's runs differ by half,** so only what repeated counts. [The last measurements](../measurements/past-capacity.md) are of the whole.

## Why the first 50 ms decide

A refusal takes 40 to 50 µs on that host. Once callers have waited 50 ms they ask the standby too, so 22,000 calls a second cost both cores with nothing admitted. The queue then stays over 50 ms until the pauses take effect, which is a pair's period later. Whatever was admitted before that point decides whether it stands at 80 ms or at 300.

## The design

**Arrivals tell a surge from a backlog.** The line counts requests from connections that have been idle for 150 ms. That leaves out closed loops and pairs that are catching up. A stall's backlog only makes up for the gap before it, and a burst stops arriving. What is left is a steady load that has risen, and only that brings the bound into force early.

**The bound is lifted after 0.2 s, and returns early for 2 s.** Keeping it in force that long would have made [P3702](../bugs/P3702.md) worse.

**A standby waits for its partner's next word before it refuses a second try.** So it can refuse from the shortest queue that is reported, and still serves the calls that follow a death.

## What each change gains

With standbys, at about twice capacity. Each row adds to the one above.

| Design | Calls over 200 ms, of 100,000 to 170,000 |
|---|---|
| Before | 4,683; 4,085; 3,707; 5,361; 0; 9,712 |
| The standby refuses second tries from a queue of 10 ms, and the bound lasts 3 s | 4,937 |
| The bound begins at 60 ms on the whole way | 8,594; 4,173 |
| At 40 ms | 0; 0; 0; 1,284; 9,222 |
| At 25 ms, but only in a surge, and the usual rate does not fall while no token is taken | 585; 0; 2,395; 1; 8,908; 0 |
| At 20 ms, with half the overdraft and a steep cut from 30 ms | 0; 0; 0 |

## What failed

| Attempt | Result |
|---|---|
| Rounds of refusals do not wait for the engine | Worse, which I had not expected: 1,246, 7,326 and 1,763 late calls against none in the runs beside them, though four more had none. Not traced. |
| A first pause of 0.5 s | 7,805 late. A pause acts only on a pair's next call. |
| Starting the bound 30% below the admitted rate | No fewer late calls, and 61% served against 67% |
| Holding a retrying caller's refusals 20 ms longer, with a pause of at least 0.1 s | 3,619 and 5,487 served against 3,566 and 4,887, and a few more calls over 200 ms |

## Callers that dial for each call

Tidewater at 0.9 of its load, with a handshake for each call, on 8 cores for 4 s. That asks for 2,700 rekeys a second, and the cores manage about 4,700 handshakes.

| Design | Served in time, a second | Hung | Turned away |
|---|---|---|---|
| 0.5.0 | 321; 137; 206 | 1,836; 1,977; 1,876 | About 4,000 |
| Before | 68 | 1,167 | 3,128 |
| [No silence in a small flood](../bugs/P3600.md) | 48; 239 | 4; 2 | About 4,100 |
| Also 0.5.0's pacing | 112 | 4 | 6,504 |
| Or yielding for up to 30 ms | 65 | 26 | 4,583 |
| Or no pacing | 112 | 238 | |
| Or the wait for a core counts 4 times | 336 | 0 | 2,718 |
| 8 times | 556 | 0 | 693 |
| **12 times** | 530 | 0 | 181 |
| 16 times, and yielding for up to 3 ms | 638 | 0 | 0 |

I had suspected the door's pacing. No pacing can help, since the cores are full either way. Refusing a master saves its slave's handshake, and that is the only saving to be had.
