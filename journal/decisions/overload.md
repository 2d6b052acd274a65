# Past a machine's capacity

[A later design](cheap-refusals.md) replaced the share, the pressure and the gathering that are described here.

## The problem

At `7c3bf81` a busy machine stopped serving. Four nodes on two cores managed 19,500 rekeys/s in a closed loop. Offered twice that by 6,000 pairs, they served 3% of it
in time, 30% of calls took over 200 ms, and most refusals said `shortage` or `peer_unreachable`. Tidewater with standbys on two cores served nothing, with 175 takeovers.

All figures are from 8-core AMD EPYC virtual machines on shared hosts. One was about 1.6 times as fast as the other, and both drifted. Unless stated, each is one run.

## The loops

| Loop | What breaks it |
|---|---|
| Thousands of readable sockets are ahead of the engine in the runtime's queue, so heartbeats are late and no deadline sees the wait | Sockets wait in a line of our own, 64 to a round |
| Everything is served, late, so pairs fall behind and ask faster | Calls for new keys are refused by the length of that line |
| The slaves' node falls behind, and may refuse nobody | It tells the sources, which refuse for it |
| A slow answer is put to the other machine too | The client's patience follows recent answers |
| The losing or abandoned call's connection is closed, and a handshake costs twenty calls | The client reads the reply and keeps the connection |
| Handshakes crowd out those who are connected | They get one step a round while requests wait, oldest connection first |
| A late heartbeat changes roles, which copies a disk and loses key | Waits grow with the machine's own lateness |
| A late booking is probed, rerouted and shipped again | So do these waits |
| A starved process has no queue of its own, since it is seldom running | It reads its wait for a core from the kernel |

## Admission

Each row adds to the one above. The load is 39,000 rekeys/s from 6,000 pairs, without standbys, on the faster machine.

| Design | Served in the peak, a second | Calls over 200 ms | What was wrong |
|---|---|---|---|
| A line; refuse what waited over 20 ms | 2,100 | 16% | A refused client asked again before its task had gone idle, and skipped the line |
| Judge each call by the head of the line | 8,800 | 2.2% | It swung between serving all and none: a call's cost comes after its admission |
| Refuse a share that grows with the wait | 6,200 | 0.6% | Connections had several places in the line, and calls queued unseen at the engine |
| One place each, and a leaner HTTP path | 8,200 | 2.4% | The engine's queue still reached 2,700 calls |
| **A round waits for the engine** | 18,200; 9,600 in a longer run | 0 | |
| Rounds four times as large (slower machine) | The same | 0.1%, from 0 | Dropped. A profile had seemed to show idle cores, but had run past the peak. |
| A runtime and a line on each thread | 11,700 | 2.4% | One thread got little CPU, and the others admitted everything |
| Refuse by the longest of those lines | 10,700 | 3.9% | All swung together. `a805e84` was reverted: in a shared runtime, any thread can take any caller. |
| **One line; a share with a slow part and a gentle quick one** | 17,300 | 0 | |

With standbys, at twice their capacity of 9,200:

| Design | Served, of capacity | Calls over 200 ms | What was wrong |
|---|---|---|---|
| A round waits for the engine | 28% | 31% | The standing queue was over 50 ms, so clients asked both machines and dropped the loser |
| A shorter queue, and a patient client | 58% | 16% | Both of the masters' machines admitted calls, and the slaves' node fell 460 ms behind |
| The slaves' node tells the sources | 59% to 131% | 8% to 9% | The generator's slaves have no spare connection, for want of files, and their handshakes took a quarter of the CPU |
| They do not dial while the machine answers other slaves | 166% | 1.4% | All in the peak's first second, when the standby admitted every second try |
| **The active machine tells its standby, and begins to refuse at 50 ms** | 186% | 0.014% | |

The fourth row changed the instrument. Real slaves would have a spare, and would send some second tries that these do not. Masters do send them. The drill also used to pin a node only once it had
started, with four threads for two cores. The old capacity was measured that way, and the last two rows of each table were not.

The last row of each table is the best run. These are all the runs of `bench overload` with the final rules (`f84aaab` and `f2b5909`):

| | Served, of capacity (the target is 50%) | Calls over 200 ms (the target is 0.1%) |
|---|---|---|
| Without standbys | 89%, 73%, 67%, 44%, 43% | None in any run |
| With standbys | 186%, 167%, 153%, 135%, 130%, 127% | 0, 0.001%, 0.014%, 0.22%, 0.26%, 0.30% |

The two runs under 50% were on the faster machine while it was slower than usual, against a capacity measured earlier. With standbys, up to 26 calls of critical pairs were refused.

When 6,000 clients reconnect, the rest miss nothing, and all are back in 1.1 s. With standbys on the same two cores, 1,687 and 3,516 rekeys of the rest were missed: the standbys' handshakes are
in other processes, where the active machines' lines have no say.

One thread alone could not even refuse the load: a refusal costs 25 µs, over half of it the kernel's write, and so about a quarter of a rekey. At twice capacity the refusals take
half of the machine, so what is served is the difference of two large numbers, and moves a lot with the host's speed.

A burst may wait 90 ms before anything is refused, and a queue that has stood for half a second only 25 ms. The price is that a closed loop of 1,000 pairs on two cores has some
calls refused (4% with an earlier rule), which used to be served after 50 ms. Refusing more slowly would not lower the load, since a pair that is behind catches up.

## Standbys

Cost follows wake-ups, at about 100 µs each. Tidewater with no load, after a head start of 20 s, on the slower machine, where it takes 0.74 cores without standbys:

| | Cores |
|---|---|
| `7c3bf81`: a heartbeat every 20 ms, each answered | 2.04, 1.88 |
| Every 45 ms, and answered only if a reply waits; one answer to a commit; voters asked every 3 s | 1.27 |
| Also a timer that moves later, so that a standby does not wake for a deadline that has been put off | 1.07, 1.16 |

Five later pairs of runs, old then new, saved 30% to 48%, which is short of half: 1.05 to 0.74, 1.89 to 0.98 and 1.53 to 1.01 cores on the faster machine, and 1.86 to 1.19 and 1.81 to 1.20 on
the slower. About two thirds of what is left is a node's own idle work.

The standby now waits 100 ms, not 90, and a heartbeat may be 55 ms late, not 70. Two designs were not built. Answered heartbeats every 40 ms would have kept the old rules, for half as many
wake-ups again. Suspecting the partner only when a call waits would cost almost nothing, but a source that needs a paused destination makes no call there.

A standby's timers hardly ever fire, so it cannot tell from them that it is late. Each message now carries its sender's clock, and the delay over the quickest of the last second or two is
the sample. The first version let that least delay drift by 1 ms a second, which a clock that stops in a pause would have fooled for minutes. A machine uses only its own lateness:
allowing for the partner's would keep a starved machine active beside a healthy one.

## Two cores

Tidewater with standbys and its load, for 20 s after a head start of 35 to 45 s, on the faster machine. On eight cores it uses 3.3.

| | Missed, of 60,000 | Takeovers |
|---|---|---|
| The changes above | 58,752 | 13 |
| Also naps: a sleep of up to 12 ms after each turn while the cores are full | 6,689 | 0 |
| Also nodes at niceness 10, and refusals by the wait for a core | 13,610 | 0 |
| The same at niceness 15 | 46,300 | 2 |
| Niceness 10, abandoned connections kept, and no refusal at 192 ms of a reply that only lacks its confirmation | 1,119 | 0 |
| Niceness 15, and cheaper folds | 0 | 0 |

The longer deadline (`6451d46`) broke the promise of 200 ms, as the fault search showed, and was removed. Without it, `bench two-cores --standbys` missed 8,388 of 90,000 on that machine, at a slower moment.
The slower machine needs 4.4 cores when it has them, and misses nothing on three.

**Two cores are not enough.** Only that one run missed nothing. Later ones missed from 4% to 99%, and most of the slow ones had calls unanswered for a second.
One loop is left: a call that hangs costs its connection, and the handshakes take the cores. The roles held, with 0 to 6 takeovers among the 48 sites.

`f2b5909` may have made this case worse. In four pairs of runs side by side, `f84aaab` missed 15,017, 2,539, 58,172 and 29,515 of 60,000, and `f2b5909` missed 9,658, 44,253, 59,474 and 58,993.
One program's runs differ sixfold, so four pairs do not settle it.

A fair scheduler starves the generator first: it needs a quarter of a core in one thread, and each node needs a sixtieth. Its lag then shows as calls that hang. With 16 threads it only cost more.
Niceness cured that (1,501 misses on three cores of the slower machine became 0), and moved the queue to the nodes, where the handshake loop was waiting. Naps multiply the latency of a machine that
is merely shared with other programs, so they need `--crowded`.

With ample CPU the median wait is 1.9 ms. `drill takeovers --standbys --no-proxy --head-start 60` missed none of 492,000 rekeys, and the longest of its 48 takeovers took 155 ms.

## 1,000 nodes

`generate cities --nodes 1000` at `f2b5909`: 1,620 processes on 18 machines of 8 cores, each standby on the machine after its partner's, and 12 generators of 3 cores. A script killed
one active process about every second.

| Run | Missed | |
|---|---|---|
| `6451d46`, with `--crowded` and generators of 2 cores | About 9,900 of 6,500,000 | Naps and short generators made the median 25 ms. The script also killed both machines of some sites. |
| `f84aaab`, 100 s | 136 of 4,994,000 | |
| `f2b5909`, 70 s | 63 of 3,494,000 | |
| **`f2b5909`, 600 s, 571 kills** | **10,697 of 29,994,000 (0.036%)** | 5,880 late, 2,880 refused, 1,937 failed |

The aim was to miss nothing. An earlier attempt missed 14%. No generator saw a violation, but their records were not checked together. The machines used 3.1 to 6.0 cores,
and the median process 44 MB. There were about 40 more takeovers than kills.

| Misses | When |
|---|---|
| 10,232 | Three episodes of 1 to 3 s, on four neighbouring machines, with no kill there and no visible steal time. The cause was not found. |
| About 400 | At the takeovers of about 60 sites, with waits of 200 to 270 ms. A source's new active machine starts with empty stocks. |
| 29 | The first calls of distant pairs |

So the nearest limit is a takeover's 200 ms on a machine that is two thirds busy. The next is that every node holds the whole network's applications and records:

| Nodes | One bundle | Memory and CPU to load it | `keybraid bundle` |
|---|---|---|---|
| 60 | 0.48 MB | 16 MB, under 0.01 s | 0.4 s, 60 MB |
| 1,000 | 7.7 MB | 27 MB, 0.06 s | 4.5 s, 0.56 GB |
| 4,000 | 31 MB | 66 MB, 0.24 s | 22 s, 2.0 GB |

The copies grow with the square of the network: 12.5 GB at 1,000 nodes, and an estimated 200 GB at 4,000.

## Aligned pairs

`bench aligned --head-start 40 --duration 10` on a quiet machine of 32 cores, three runs of each in turn. The 99.9th percentile was 33.3, 31.7 and 26.8 ms at `7c3bf81`, where the generator shared
the nodes' eight cores. With cores of its own and the new code it is 17.8, 21.4 and 22.2 ms, which still misses the target. The two causes were not measured apart.

## A second round

Handshakes have [a page of their own](handshake-storms.md).

### Two cores

The collapse on two cores was the load generator's. It has one thread, and a hundred nodes at niceness 15 outweighed it four to one. Its lag made it ask both machines, give calls up and
dial again. These ran four at a time on one 8-core machine, which shares its cache among them and so stands for slower cores. Each is 60,000 rekeys.

| Nodes' priority | Missed | Hung calls |
|---|---|---|
| Niceness 15 | 33,766 | Yes |
| From 19 down to 9, by the number of applications | 57,130 | Yes |
| **19, and naps that grow to 30 ms** | 18,914; 25,641 | None |
| `SCHED_IDLE` | 45,657 | Yes. The generator then interrupts for each reply, and costs half as much again. |
| `SCHED_IDLE`, but 19 for the nine busiest | 35,019 | Yes |

At 19 for all, the busiest node starves first: on one core 2,549 calls hung, against 95 when nodes with over 300 applications had a larger share. So those with over 250 have one.

| Also tried | Finding |
|---|---|
| Huge pages for the heap | No less CPU, and 5 MB more in each node |
| Naps of 20 ms, and confirmations 30 ms apart | 8% less CPU, and more misses |
| Replies that wait from 3 ms of lateness, as before `f2b5909`, and not from 7 | 15,902 missed against 18,055; 16,657 against 21,627; 841 against 613; 3,626 against 511. So that commit was no regression. |
| Naps of 4 times the wait for a core, not 12 | The same with standbys. Without, the median fell from 13 to 8 ms. Kept. |

A node with no partner waits for a core a third as often in a call, so it now refuses only at three times the wait. The client renews its patience before it lapses.

One core cannot hold even the idle network and the generator, and calls hang there under every design above.

### Idle cost

A machine's idle work is nearly all waking up, at 110 to 140 µs each time. Of 5,000 turns a second, 2,200 are heartbeats, 640 links' beats, 440 commits, 300 votes and 300 ticks.
These ran side by side on one machine:

| | Cores | Of `7c3bf81`'s 1.22 |
|---|---|---|
| As it is | 0.79 | 65% |
| A kernel timer for the engine, since the runtime's also wakes at every 64th millisecond | 0.78 | 64% |
| A heartbeat every 190 ms at a site that has had no call for 2 s | 0.65 | 53% |
| Both | 0.67 | 55% |

Neither was kept. The timer removed a fifth of the wakings, but they were the cheap ones. The long heartbeat still misses half, and delays the takeover of a site that only relays or witnesses.
Letting a tick share a heartbeat's waking was dropped unmeasured: it could save about 3%, and it moved a marginal shortage scenario into failing.

### The last runs

At `d2f4c30`, three runs each. The hosts were slow and drifted: `7c3bf81`'s capacity on one measured 19,590, and later 11,050 to 15,676.

| | Runs |
|---|---|
| Twice capacity, no standbys: served | 70%, 46%, 160%, with no slow call |
| 80% of capacity: missed | 0, 3,783, 0 |
| Twice capacity with standbys, where `7c3bf81` managed 3,358 | All served, with no slow call |
| The same host at twice 9,200, which is its capacity on a fast one: calls over 200 ms | 0.004%, 0.84%, 3.3% |
| `reconnect`: connected pairs' misses | None. With standbys 0, 1,732 and 2,109. Calls of the reconnecting pairs hung in every run. |
| `storm`: normal after | 0.6, 1.1, 0.3 s. With standbys 2.3, 2.4, 3.1 s. |
| Two cores with standbys: missed | 3.6%, 24%, 0.2% with no hang. On a slower machine 43%, 96%, 74%, with hangs in the last two. |
| `demo` on two cores: missed of 180,000 | 676, 125, 393. On the slower machine 775, 2,748, 2,978. |

Earlier, on a quiet machine, the demo missed only at its kill: 13 and 42 rekeys. The new active machine's first keys take about 25 turns in a row, when the cores have nothing to spare.
Idle cost was 17% to 35% below `7c3bf81`'s, and 7% above that of `1c5170d` beside it. The quicker heartbeat after a call is the likely cause.

## A third round

`bench overload --standbys`, in the dev profile, with the nodes on two cores of a host whose other cores were full. The builds differ only by switches.
The kernel groups each session's processes for scheduling, so builds at idle priority took half of those cores until the run had a group of its own with more weight.

At twice 9,000 rekeys a second, three runs of each in turn:

| Design | Served, of capacity | Calls over 200 ms | Critical rekeys missed |
|---|---|---|---|
| As before, but a critical call is judged by its own wait | 50%, 56%, 52% | 7.0%, 5.2%, 5.9% | 696, 680, 1,130 |
| Critical callers are read first, calls gather beside a standby, and clients have a budget | 56%, 53%, 51% | 6.0%, 5.1%, 7.4% | 549, 784, 231 |
| Also the queue beyond the line | 50%, 52%, 51% | 3.1%, 3.7%, 2.2% | 385, 540, 251 |

Gathering and the budget showed no gain of their own there. Single runs with less weight, at twice 7,000, gave 12.6% of calls over 200 ms before, 17.9% with gathering alone, 18.0% with the queue alone, 4.6% with the budget alone and 0.04% with all three. The host's load varied too much between those to trust them.

**The queue beyond the line** is the least that 16 or more calls in a row took, less twice the usual least, and only while the line has lately had a wait. Their mean less 20 ms did as well (5.0% against 5.3%, one run each), but would refuse calls for a slow disk, a far site or a hung peer.

**The site then swung** between serving all and none about once a second. One run each, by how the line's pressure moves:

| Fall, a second | Steady wait | Other | Served | Over 200 ms | Critical missed | Normal after |
|---|---|---|---|---|---|---|
| 1 | 25 ms | It had the one needless takeover of these runs | 48% | 3.3% | 180 | 0.1 s |
| **0.3** | **25 ms** | Kept, as 1/3 | 59% | 4.5% | 0 | 1.0 s |
| 0.3 | 10 ms | | 67% | 1.3% | 10 | 0.6 s |
| 0.3 | 10 ms | Half as steep in the wait | 55% | 3.3% | 65 | 1.4 s |
| 0.3 | 10 ms | A slower rise | 66% | 1.2% | 679 | 0.9 s |
| 0.15 | 10 ms | Both | 65% | 4.4% | 144 | 2.0 s |

10 ms looks best, but would refuse a closed loop of a few hundred pairs, which was not measured.

**The targets are still missed.** In the one run that was looked at closely, the site admitted 4,200 rekeys in the peak's first quarter second, and the line then took seconds to drain, since pairs that are behind ask at once.
A refusal cost about 30 µs there, so refusing took a third of the two cores or more. A bound on the admitted rate, in place of a share, was not built.

**Handshakes** now wait, between two, for the runtime and the engine to catch up, and then three times as long again, up to 10 ms. In `bench reconnect`, one run each:

| Connected pairs' misses | No wait | As long again | Three times |
|---|---|---|---|
| Without standbys | 6,084 | 2,079 | 1,720 |
| With them | 12,299 | 11,649 | 4,726 |

Its load nearly fills those two cores by itself. The price is that service was normal after 6.3 and over 9 s, against 3.3 and 4.9 s. Closing callers that are past the rate was not built: it would undo [P1](../bugs/P1.md) for every large burst.

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/api.md#past-capacity) leaves out.

Bulk pairs go first, normal ones once the queue reaches 90 ms (50 with a standby, 25 if it lasts), and critical ones at 155 ms. Time in the queue counts against a call's 200 ms, but a `dec_keys` always has 40 ms left, and up to 900 on a machine that is starved of CPU.
While it refuses, a node holds other calls for up to 10 ms, so that they share commits.

Every reply waits for a commit, which large calls make slow. So bulk and normal `enc_keys` calls for 8 KiB of key or more may each have only 2 MiB unanswered at a machine, and one master's half of that.
The rest wait, and are refused as `overloaded` after 90 ms. Higher classes have no such bound.

Source addresses take turns at handshakes, and in a rush each one's newest caller goes first.

## Finer rules after 0.4.0

The manual leaves these out.

The queue by which a machine refuses includes what a busy machine's calls wait for commits and its standby.
