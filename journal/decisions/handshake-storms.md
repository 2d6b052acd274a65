# Handshake storms

## The problem

In the [audit](../reviews/independent-audit.md), a host with eight active machines on three cores refused most calls for over 45 s after its fault had ended. Its callers gave up
on slow calls, closed those connections and dialled again, 3,600 times a second. The load generator had never shown this, since the library's client keeps its connections.

`drill --hasty SECONDS` now plays such callers. It reproduced the fault at the first try: 2,500 pairs at one rekey a second, four nodes on one core that this load fills to
two fifths, and a pause of 2 s. Nothing was served again.

All figures are from AMD EPYC virtual machines on shared hosts, and each is one run unless stated.

## The loops

| Loop | What breaks it |
|---|---|
| Hellos were answered in order of arrival, so each was answered just as its caller gave up, or afterwards | A caller that has hung up gets no answer. In a rush the newest goes first. |
| Accepting and shaking hands shared a thread with replies and with the partner's messages, so those were late, and more callers hung up | They have threads of their own |
| One process's handshakes delayed another's replies, on the same host | Those threads run at niceness 10 |
| A connection to a peer was read 60 messages at a time, while a standby passed on calls without limit | It is read until the engine's queue is full. This one comes from reading the code, and was not staged. |
| Thousands of closes, each with a goodbye that nobody would read, stood in line ahead of requests | No goodbye goes to a caller that left without one |

A caller that has had no turn in 0.5 s is disconnected, since the newest going first would otherwise leave it to hang.

| On a busy machine, nodes on one core | Before | After |
|---|---|---|
| No standbys, 0.25 s of patience, a pause of 2 s | Every rekey missed, to the end of the run 10 s later | Normal within 2 s |
| Standbys on another core, both machines of both sites killed for 1 s | 4,419 missed, and hung calls | None missed |
| The same at twice the load, and six other programs on the core for 4 s | Normal 9 s after them | Normal within 1 s |

The first row was run three more times on a quiet machine, old and new in turn. The old program missed 32,500, 4,981 and 32,500 of 50,000, and twice never recovered. The new one missed none, and was normal within 2 s.

## What is left

The handshakes that end a storm get only the CPU that the calls leave, so a nearly full host recovers slowly. With standbys on the same two cores, 3,000 hasty pairs were served normally 1 s after a pause at
7,000 and at 9,100 rekeys a second. At 11,200 a storm began by itself, and shrank steadily for 10 s after the pause. On a slower machine the same happened at 7,000, where it lasted to the end of the run,
13 s later. The generator was short of CPU in those runs too, and its lag also makes it hang up.

## What was tried and dropped

| Design | Why not |
|---|---|
| Session resumption | [Measured earlier](http-and-certificates.md#cheaper-handshakes): it saves a node almost nothing, and plain clients do not resume |
| Disconnecting newcomers unheard while others are giving up, since over half of the door's time goes to the kernel | On the slower machine, normal after 12.3 and 8.4 s against 12.0 and 13.0: not a cure |
| Niceness 5 | No different from 10, within the noise |
| Disconnecting after 0.3 s, so that a caller hears from both machines within a second | As many calls hung in `reconnect --standbys`: 349 and 869, against 74 and 468 |

Those hangs remain. They are calls of the reconnecting pairs, made just as 9,000 handshakes begin on two cores that are more than half busy. The generator falls behind by up to 0.4 s there, and a thread at
niceness 10 may not even accept and refuse that many in time. The two causes were not measured apart. Accepting at the usual priority, and only computing at the lower one, was not built.

The price of the design is that on a host that other programs keep busy, a new connection waits longer than it did.

## Crowds

Release 0.5.0 left thousands of calls in silence when callers reconnected together ([S2415](../bugs/S2415.md)). These are single runs of `reconnect`'s load on a busy host. Release 0.5.0 hung 3,658 to 7,422 calls there, and its connected pairs missed 0 to 1,645.

| Design | Hung | Connected pairs' misses | Normal after, s |
|---|---|---|---|
| An alert after 0.3 s, with the old pacing | 290 | 2,117 | Over 8 |
| An alert after 0.15 s, and no pacing until the line waits 25 ms | 334 | 2,007 | 3.2 |
| An alert after 0.3 s, and pacing by a probe that nobody waits for | 0; 468 | 1,164; 1,831 | 3.7; 5.5 |
| Also a hello is read only in its turn | 0 | 1,480 | 4.8 |
| That at niceness 5 | 0 | 530 | 5.7 |
| **That without niceness, and closes are put off** | 0 | **0** | 4.3 |
| The same at niceness 5, and at 10 with less pacing | 0; 6 | 0; 0 | 3.1; 2.9 |

Connected pairs missed almost only in the first half second. A profile showed why no pacing of handshakes helped there. Closing 6,000 connections filled the runtime, and accepting as many and reading their hellos took 40% to 70% of both cores, much of it in faults on fresh memory.
Putting off closes had shown no gain in an earlier study, while the door was unpaced.

Niceness stays out, because of [P1](../bugs/P1.md). With standbys on the same cores it did spare connected pairs (273 and 650 misses), but it made the alerts late too, and about 3,000 calls hung. Accepting and refusing on a thread of the usual priority was not built.

After a restart, service was normal in 8.3 s with the alert at 0.4 s, and in 10.9 s with it at 0.2 s, since callers dial again at once. Letting the door yield for up to 30 ms, not 10, made no clear difference.

The first rule for a crowd counted all who had waited with a caller. It turned away a modest burst from one address for another's flood, so the count is now of the turns that the caller's own address needs.
