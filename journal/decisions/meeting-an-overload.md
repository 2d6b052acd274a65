# Meeting an overload before its queue is long

## The problem

With [a bound on the admitted rate](cheap-refusals.md), a site with a standby still answered thousands of calls late at twice its capacity, and served a third to two thirds of that capacity. A trace of each machine's queues showed why ([P3602](../bugs/P3602.md)).

Unless stated, each figure is one run of `bench overload`'s traffic with a peak of 2 to 5 s, all machines on two cores, and a capacity that was fixed beforehand. **The host was shared, and one build's runs differ by half,** so only what repeated counts. [The last measurements](../measurements/past-capacity.md) are of the whole.

## Why the first 50 ms decide

A refusal takes 40 to 50 µs on that host. Once callers have waited 50 ms they ask the standby too, so 22,000 calls a second cost both cores with nothing admitted. The queue then stays over 50 ms until the pauses take effect, which is a pair's period later. Whatever was admitted before that point decides whether it stands at 80 ms or at 300.

## The design

**Arrivals tell a surge from a backlog.** The line counts requests from connections that have been idle for 150 ms. That leaves out closed loops and pairs that are catching up. A stall's backlog only makes up for the gap before it, and a burst stops arriving. What is left is a steady load that has risen, and only that brings the bound into force early, [once it has lasted](#bursts-come-first).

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

## Bursts come first

At first a rise brought the bound into force within 40 ms. That gave the figures above, and shed bursts that 0.5.0 served ([P3606](../bugs/P3606.md), [P4103](../bugs/P4103.md)). For its first 50 ms a burst is the same as an overload, so one of the two must give way. A burst is plain use. So a rise now counts only after 0.2 s, and a long queue before that refuses only the calls that meet it.

The overload is `bench overload --standbys --duration 8 --capacity 8000`. The bursts are P4103's, of 2,000 pairs and of 1,600. Each figure is one run on a busy host whose speed drifted twofold, so **these rank the designs only roughly.**

| Design | Overload: served, of 8,000 | Calls over 200 ms | Bursts of 2,000: served in time, of 36,000 | Of 1,600, of 32,400 |
|---|---|---|---|---|
| A build from after 0.5.0, before the work on speed | 47%; 55% | 8.9%; 7.9% | 16,118; 16,976 | 30,181; 22,073; 16,058 |
| A rise counts at once | 91%; 85%; 108% | 0; 0; 1.4% | | 9,264 |
| After 0.2 s, and a line of 110 ms starts the bound | 81%; 65% | 0.04%; 1.8% | | |
| So does a whole way of 110 ms in a rise | 115%; 64%; 127% | 0; 3.5%; 0 | 26,491 | 25,423; 24,447 |
| **Either only refuses the calls that meet it** | 72%; 102%; 93%; 52% | 0.9%; 0; 0; 5.0% | 26,593; 25,922 | 19,316; 22,076; 14,444 |
| The same from 70 ms | 86%; 114%; 51% | 0; 0; 4.6% | | |
| The same, and no rise starts the bound | 56%; 60% | 10.3%; 4.7% | 26,366 | |

Those runs do not tell the chosen design from the one above it. It was chosen because in virtual time it costs a burst only its excess, and because it asks no pair for a pause that would outlast the burst.
I suspected our client's conditional tries too. Swapping load generators with the first row's build showed no difference, but that build may make such tries too, so it rules nothing out.
In turn with 0.5.0 itself, the chosen design served 25,763, 25,334 and 23,143 of the bursts of 2,000, against 20,602, 21,298 and 29,822.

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
