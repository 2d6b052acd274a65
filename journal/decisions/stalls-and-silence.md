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

A standby that is dropped from the view is still sent commits for a second, so it needs no copy after a stall. That left the time in which no view names it ([S2417](../bugs/S2417.md), [S2418](../bugs/S2418.md)).

## The heir

The first view without the standby now names it as [heir](../../docs/takeover.md#a-silent-standby). To the rest of the code an heir is a disk that is a little old and has reached the base, which a lone machine's restart already had to bear.
[The model](../../crates/lab/sim/tests/models/heirs.rs) breaks a promise without each of these rules:

- A reply, a denial and a new session wait for the recorder's named run, with no fallback. A bind and a grant wait for the heir.
- Only a view that follows one with that standby or heir may name an heir, and a change of recorder drops it.
- The heir seals the very view that it succeeds, at the named run.
- It forgets its [earmarked keys](earmarked-keys.md) and any pledge. So no key's age rests on it, and it starts as slowly as any standby used to.

The model has no restart of the active machine and no pledge. The fault search has both, in its seeds from 13 × 2⁴⁰.

| Question | Turned down | Chosen |
|---|---|---|
| Where does the recorder fence a reply? | In each kind of call, as a prototype did. It missed a marked `dec_keys` reply, and by reading it let a denial that had waited for the standby leave on the view alone. | Where the standby does, for every reply and session. It costs one more round trip to the recorder. |
| May binds go on without the heir? | Yes: peers would send the keys back. But if both ends' heirs took over, a key would be on two dead machines alone, with no disk lost. | No. A call that needs one gives the heir up ([S3620](../bugs/S3620.md)). |
| How does a destination know that calls wait? | From a source's probe. Those also ask for a sign of life, and the first seeds showed heirs given up for them. | A message, after 40 ms. A destination over 25 ms away gives up at its first bind. |
| What is urgent? | A list of the waits that calls need | Every wait for a commit, but for a list of those that run ahead of the calls. A wait that is forgotten then costs cover, and no call. |
| How does a view grow? | A last field, which is inside other records | A third tag of its last `Option`, so a view with no heir keeps its bytes |
| Does a wide quorum need both machines? | Always, as beside a standby. A dead standby and then restarted witnesses would stop the site for a second longer than before. | Only with under three witnesses, as at a guarded site |
| Is a site with an heir covered? | Yes. But the heir may be dead, and a rolling restart goes by that. | No |

### What failed

| First try | What went wrong | Now |
|---|---|---|
| A link gives the heir up only once a booking waits for pad | A grant that waited made the link look empty, so no booking came, and other sites' calls got `shortage`. With silent deaths of standbys, 7 of 500 seeds missed rekeys. | Any grant gives it up, and so does a link that is nearly empty |
| Only the recorder confirms, until the next view | [S3820](../bugs/S3820.md) | So does an heir that is back |
| A machine gives the heir up unless its disk has taken 100 ms, or its recorder has failed | A hung disk or a deaf line makes calls wait, which gave the heir up sooner than either was found | Its disk must have worked lately, and its recorder owe no answer |

The wrong guess was that every stock has a second of keys ready. None is topped up until its links hold 5 s, so in a young or short network most stalls with calls cost the heir ([S3620](../bugs/S3620.md)).

### On real processes

Each ran once, with the heir, on a shared host with a load of about 130. So they show no gain or loss.

| Run | Missed |
|---|---|
| Half of a peak of 13,146 a second, with tokens: a kill and a pause of each site | 8 of 170,934, all in the first kill |
| The same: two hung disks | None |
| The same: stalls of the active machine for 30, 60, 100 and 150 ms | 740, 0, 0 and 46. The first is not traced. |
| `drill takeovers --standbys --seed 8832 --head-start 15 --duration 45` on 12 cores | 3,109 of 135,000, with 12 takeovers for 12 kills. `bc15efe4` missed 1,982 with 18. The generator itself ran up to 170 and 122 ms late. |
