# The last check of 0.6.0: fresh seeds

**The check is not passed.** 100,000 seeds were due. 23,250 ran on the release's code, `8d9980bd`, and 9 failed. Two builds just before it ran 25,200 more, and 5 failed.

No seed showed a lost key, a wrong key, or key used twice. **Five seeds break a promise about a key within the fault budget, or are judged to:** one lacks a mark, one is served again, and three outlive their lifetime. Eight issues are new, and each has a page and a pinned seed that is expected to fail.

A model traced the failures. It changed neither the product nor the judge, and tried no fix, since the code was frozen. None was repeated on real processes. `keybraid search --seed N --trace` replays each.

## The runs

A seed is its range times 2⁴⁰, plus an offset. All three are optimised builds without debug assertions. Every batch that began was finished, and is counted.

| Build | Offsets from | Seeds | Failed | Seeds by range |
|---|---|---|---|---|
| `8d9980bd` | 97,600,000, 97,700,000, 97,800,000 and 97,900,000 | 23,250 | 9 | 2,500 in each of 0 to 4; 2,000 in 5; 1,750 in 8; 1,000 in each of 9 to 13, 20 and 32 |
| `c8ac1d1f` | 97,400,000 and 97,500,000 | 21,000 | 4 | 2,000 in each of 0 and 1; 1,500 in each of 2 to 5 and 8 to 11; 1,250 in each of 12, 13, 20 and 32 |
| `fc8ef192` | 97,000,000 | 4,200 | 1 | 300 in each of those 14 |

The last row's offsets had been run for [an earlier release](last-check-seeds.md). Ranges 1, 9, 10, 13 and 32 change the trial of a seed in another range, so the seeds are not all independent.

## The failures

All 14 fail on `8d9980bd`. The last five were found on the earlier builds. "Budget" is the search's own verdict on the [fault budget](../../docs/threat-model.md#the-fault-budget).

| Seed | Failure | Issue | Budget | Cause |
|---|---|---|---|---|
| 21990330256004 | A master's reply lacks the single-path mark | [K4225](../bugs/K4225.md), new | Within | The key is wrapped under one pad while its reply waits for a view |
| 12094725605844 | A key outlives its lifetime | [K4223](../bugs/K4223.md), new | Within | After a lost disk, its lifetime starts when its bytes are back |
| 4398144111516 | The same | K4223 | Past | Its times fit the same |
| 12094725605750 | The same | [K4224](../bugs/K4224.md), new | Within | Its destination gives it the lifetime from before a fall |
| 4398144311150 | The same | [K4227](../bugs/K4227.md), new | Past | **Not found.** It takes 30 s in place of 6. |
| 14293748761208 | A site stops until a cut heals | [S3620](../bugs/S3620.md) | Within | It gave up its heir for a bind while its standby was stalled |
| 8796190722495 | A refusal after 200.3 ms | [P4226](../bugs/P4226.md), new | Past | The node's first turn takes 12 ms |
| 2199120956014 | A rekey takes 229 ms | [P8](../bugs/P8.md) | Past | Five sites lose a machine in turn. Only its calls and faults were read. |
| 1099609427986 | A rekey is refused | P8 | Past | Ten sites lose a machine in turn, its destination and then its source among them. Only its calls and faults were read. |
| 12094725405911 | A slave gets a read key again, marked | [K4221](../bugs/K4221.md), new | Within | Its call overtakes the standby's report of the reading |
| 12094725405884 | A key outlives its lifetime | [T4222](../bugs/T4222.md), new | Within | The judge counts 11 s in which no machine ran the node |
| 4398143911759 | The same | [K4040](../bugs/K4040.md) | Past | Its source waits 24 s to get it back |
| 9895702050676 | A bulk pair gets one batch in 30 s | [S2424](../bugs/S2424.md) | Within | Wraps of old keys within the site take the thin links |
| 8796190022467 | A pair gets no keys | [P4220](../bugs/P4220.md), new | Past | The client takes its second try's `shortage` as final |

Four of the nine on the release's code, and six of the 14, are from the check of each key's end.
