# Stalls and silence

**The problem.** No machine can tell its partner's stall from its death. Release 0.5.0 gave up after 48 or 70 ms, and each false alarm cost a whole copy ([S2417](../bugs/S2417.md), [S2416](../bugs/S2416.md)). Its clients erred the other way, and waited up to 500 ms for a dead machine ([P2433](../bugs/P2433.md)).

## A second try that a busy site can decline

| Way | Verdict |
|---|---|
| A header | Release 0.5.0 ignores it, so during an upgrade it would serve every slow call twice |
| A header, once a reply has shown that it is understood | The sign comes from the wrong machine, since a caller may never have asked the standby |
| Ask whether the partner is silent, and then send the call | It is the simplest, but waits twice in an heir's queue |
| **A prefix to the path** | Taken. An older server answers 404, and a client ignores any answer but a key or a refusal. |

## How long to wait for a partner

Waiting 25 ms longer always would ride out holds of 60 ms. But one rekey's 200 ms must hold a takeover at each of its ends. So a partner earns the margin by a message that was 40 to 75 ms late.

Lost packets make such delays too, and a lossy partner is best left soon. These are the rekeys missed in 600 simulated spells of loss at one machine. Like builds differ by half, as the second row shows.

| | The standby, at 5%, 20% and 40% together | The active machine, at 20% | At 60% |
|---|---|---|---|
| No margin | 2 | 238 | 6 |
| No margin, with other changes of timing | 2; 2 | 357; 272 | 5; 6 |
| A margin after any such delay | **39** | **669** | 13 |
| None if another came within 0.5 s | 8 | 472 | 6 |
| **The same, and it begins only after those 0.5 s** | 0 | 407 | 10 |

The last row is half of 1,200 spells. It may cost a lossy active machine a third more ([P51](../bugs/P51.md)).

## The beat of a busy machine

A machine that runs late promises a beat every 45 ms, although a busy one speaks all the time. [Promising 20 ms](brisk-beat-when-busy.patch) finds its death after 70 ms where that takes 94, in virtual time. That was landed and undone: it makes a takeover of a stall of 85 ms, and such stalls are far more common than deaths. [P2435](../bugs/P2435.md) has the figures.

The first guess was that this explained all of that regression. But builds without it also missed rekeys, with no takeover, because the standby passed conditional tries on to its stalled partner.

## Keeping the session

A standby that is dropped from the view is still sent commits for a second. That changes no format, and no rule of the views. It leaves the time in which no view names the standby, which is [S2417](../bugs/S2417.md)'s remainder and all of [S2418](../bugs/S2418.md).

[A prototype](../unfinished/standby-as-heir.patch) closes that. The first view without the standby names it as heir. Replies then need the recorder, and binds, grants, bases and new sessions wait for the heir, which may take over once it has sealed the recorder.
It stopped none of 80 simulated sites, where keeping the session alone stopped 38. It applies to `3fa2b11f`, with an earlier form of the kept session, and is not landed because:

- It adds a field to `View`, with no gate or conversion.
- Sessions, gateways and `remove-standby` rely on `is_alone`, and a machine with an heir is not alone.

[A model](../../crates/lab/sim/tests/models/heirs.rs) now covers that design, with one recorder that may restart. Each of these rules breaks a promise if it is left out:

- A reply waits for the recorder's named run, with no fallback. A bind and a grant wait for the heir.
- Only a view that follows one with that standby or heir may name an heir, and a change of recorder drops it.
- The heir seals the very view that it succeeds, at the named run.
- It forgets its [earmarked keys](earmarked-keys.md), so it starts as slowly as any heir used to.

The model has no restart of the active machine, no new session, no pledge, no `dec_keys` and no gateway. Those come next.
