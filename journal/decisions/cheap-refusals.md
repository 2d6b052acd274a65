# Cheaper refusals, and a bound on the admitted rate

[A later design](meeting-an-overload.md) changed when the bound begins and ends, and the standby's rule for second tries.

## The problem

At twice its capacity a site served a tenth to a half of that to callers that ignore its hints ([P2428](../bugs/P2428.md)), and with standbys several calls in a hundred took over 200 ms ([S2420](../bugs/S2420.md)). Refusals also outlasted the queue by up to 2 s, and the backlog of a takeover was shed as an overload.

All figures are from `bench overload`'s traffic: 6,000 pairs, all nodes on two cores, files in memory and a peak of 4 to 6 s. "Plain" callers are the drill's `--hasty=1`, which ignore every hint, and "retrying" ones add `--retry`. Every key was checked, and none was wrong.
**The host was shared with builds, and its speed varied fivefold:** one build's closed loop with standbys gave from 2,099 to 11,950 rekeys a second. So only large differences count, and shares of a capacity that was measured a minute earlier can pass 100%.

## The roofline

A refusal is one `recv`, one `send` and two TLS records. The kernel's time for it does not depend on the node, so the profile of the masters' node is counted against that. 70,000 rekeys a second were offered by plain callers, and a few in a hundred calls were served.

| For 100 of kernel time | Before | After |
|---|---|---|
| TLS | 18 | 18 |
| Runtime, line and HTTP | 32 | 26 |
| Look-ups, parsing, records and reply | 31 | 13 |
| Copies, clocks and the allocator | 20 | 19 |
| The engine, for the calls that were served | 11 | 9 |
| **All** | **213** | **184** |

The floor is 118. Leaving the engine out, a refusal went from 1.7 times that to 1.5, which would make the earlier 32 µs about 28. **That is far from the 16 µs that was the aim.** What is left has no peak: each connection's task, socket registration, place in the line, two cipher contexts and TLS buffers lie on different pages, and each first touch costs about 1% of the whole.
Over a quarter of the kernel's part is waking the caller's thread, which only loopback charges to the node.

With a refusal at a share `ρ` of a rekey, twice the capacity leaves `(1 − 2ρ) / (1 − ρ)` of it served. That is 75% at `ρ` = 0.2. A retrying pair asks about 6 times a second even when each refusal is held, so 6,000 of them cost about a core whatever is admitted.

## What each change gains

| Change | Gain |
|---|---|
| A connection keeps its look-ups, a repeated call is refused unparsed, and no request polls for its connection's eviction | The table above. They were not timed apart. **Served calls gained nothing measurable** with 256 pairs on four cores, where all is in the cache: 124, 127 and 162 µs a rekey against 130, 123 and 116, and 575 against 574 in a profile counted by the core's time. |
| A token bucket in place of a random share | Plain callers at twice capacity: 42% before and 63% after, one run each, with the cheaper refusals in both. Their last miss came 1.0 s after the peak, and then 0.0 s. |
| Callers that retry in spite of a pause are held, and served last | Retrying callers, switched in one build: 1,489 a second in time without and 4,728 with. Calls fell from 454,000 to 302,000. |
| No conditional tries for 2 s after a pause (since eased to one), a pause from the first refusal, a standby that refuses second tries, and [P3390](../bugs/P3390.md) | Not timed apart. Conditional tries had taken 25% to 39% of both cores whenever the queue passed 50 ms. |

## All together

Each cell is one run, with the share of capacity that was served in time. The new build also has other work of the same day, and the last column has earlier builds of this design.

| Load | Before | After | Earlier builds |
|---|---|---|---|
| Twice capacity, our clients | 74% | 107% | 79%, with 19 critical rekeys refused |
| Plain callers | 73% | 70% | 63% |
| Retrying callers | 9%, with 42% of calls over 200 ms and 355 hung | 43%, with none over 200 ms | 33% |
| Our clients, with standbys | 47%, with 5.5% over 200 ms | 62% with 2.1%; **32% with 4.1%** and 13 critical rekeys refused | 83% with none; 61% with 3.1% |
| Five times, our clients | Not run | 99%, with none over 200 ms | |
| 80% of capacity: missed a second | 3,707 | 0 | |
| A closed loop with standbys, a second | 2,099; 6,286 | 6,614; 10,966; 11,345 | |
| With standbys and tokens, on cores that other programs shared | 83%, with 0.9% over 200 ms | **36%, with 4.8%** and 103 critical rekeys refused | |
| Plain callers with standbys there, 4,000 pairs | 30%, with 20% over 200 ms | 30%, with **29%** | |

The nodes had only 1.0 to 1.4 cores in the last two rows, and the next run was served in full at the same load. They need repeating on a quiet host. All of these runs precede the fixes of [P3570](../bugs/P3570.md), [P3571](../bugs/P3571.md) and [P3572](../bugs/P3572.md).
Without standbys no call took over 200 ms in the "After" runs. No role changed in any run. Tidewater and a quarter of the CPU were not run.

## The design

**The signal** is the line's length times its recent pace. The wait of those who leave it lags by its own size, and after a stall it rises while the backlog falls.

**The bound** is a token bucket for this node, and one for each node of its slaves. Its rate is the usual one times `65 / (queue + 40)`, in milliseconds, and the usual one follows that over 0.3 s. Bulk calls need a half full bucket, large and insistent ones any token, and small normal ones may overdraw it. With an empty queue the rate is four times the usual, so refusals end with the overload.

**Insistent callers.** With a share refused at random, every retrying pair is a second behind, so nothing is served in time. WeChat's DAGOR sheds by user for the same reason. Here a connection that repeats its call within 50 ms of being told to pause goes last until it is served, for 5 to 15 s.
The price is that such a pair can go that long without a key, where it used to get one late now and then. Peaks longer than that, in which pairs take turns and each return costs about six late rekeys, were not measured.

## What failed

| Attempt | Result |
|---|---|
| The old share, but never with a queue under 2 ms | It admitted 400 to 1,000 calls in an instant, and then refused all for 100 ms |
| Refusing once the line has grown for 24 ms | It took the start of a closed loop for an overload. An aligned burst would look the same. |
| [Prefetching](cheap-refusals-prefetch.patch) each called connection's task | 191 against 184 in the table above |
| A usual rate that is the mean of admissions | It fell to a fifth during a peak's first half second, and the cores then idled |
| Bringing the bound into force for a long wait at the slaves' node | One stall there made a closed loop refuse for good: 9,500 to 10,400 served, against 9,100 and 12,000 |
| Gathering admitted calls for 10 ms | 4,707 served against 4,458, with more of them late. It was deleted. |

I had guessed that look-ups were a third of a refusal, as an earlier profile suggested. They were a seventh.

## What stands in the way

**A peak's first half second, with standbys on the same cores.** The line needs about 100 ms to show that a step is no burst. By then callers have met 50 ms of silence and asked the standby too, so each call costs two refusals. Each of the masters' machines then had 37% of the cores, and the active one's line reached 160 to 260 ms. Only refusing from a queue of 30 ms would prevent that, and bursts that drain would then be shed.

**A closed loop whose own queue is over 75 ms** counts as an overload, and stays one.

**Handshakes.** In `reconnect`'s crowd the door had 42% of the cores, and connected pairs the rest. Of the door's time the kernel took 34%, signatures 12%, the key exchange 8%, SHA-384 8%, rustls 8%, memory 7% and parsing certificates 7%. Only the last is ours to remove, so nothing was changed. With standbys 19 calls hung in one run, while the generator was itself 0.7 s behind.
