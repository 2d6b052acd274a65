# Modelling views

Views were designed on a model that shared no code with the product, and left out changes of witnesses, views of one member and liveness. The three models in `crates/lab/sim/tests/models` add those.

| Model | Drives | Requires |
|---|---|---|
| `register` | The core's `Note`, `Proposer` and quorums | One successor for each view; no fork of a lineage, however many machines are bad; any run can still come to lead |
| `commits` | Its own seals, copies and commits | IDs rise; a token gets one key; no acknowledged key is forgotten or lost; another view can still answer |
| `grants` | Its own disks, on a register that may fork | Pad is used once |

## Who votes

After a blackout no named run is left. A wide quorum must share two voters with any other, which is 4 of 5 witnesses or all of 3. A network of four nodes would not come back with one missing.

| Option | Outcome |
|---|---|
| Let a bare majority do when all of the node's machines take part | Two successors with one bad machine, in 11 steps. A restored witness forgets a proposal that no machine of the node has noted. |
| Make small nodes their own fourth witness | Not built. It is a special case, and still takes 4 of 5 elsewhere. |
| **The node's own machines are voters.** Each quorum has one, and all of them with a bare majority are wide. | Kept. Such a quorum shares a machine and a witness with any other. It costs one more sync, beside the witnesses'. |

A witness is one machine, since its partner has another note: otherwise each takeover there would be an old disk. With no witnesses, only the leader's own run continues a lineage.

## What the models changed

| The design said | What breaks | The rule now |
|---|---|---|
| Pad is used once a view of its lineage has a base past its erasure | Pad is used twice, in 7 steps. A stale leader erases it and wins a later view, after a copy has erased it too. | The very next view must be the same run's |
| Nothing of a sole machine that is below the base | Pad is used twice, in 6 steps, if its view takes that disk's position as its base | A base never falls |
| A view of one member needs no seal | A dropped standby forgets keys, with no bad machine, in 7 steps | That machine must answer, in any run |
| Nothing of where an empty disk finds its witnesses | Two successors, in 5 steps, if its settings name a list that no view has reached | It must start from a list that has noted a view. The register cannot enforce that. |
| A machine is good again once it has caught up and its copy has stopped | Two successors: a ballot keeps a vote from before then, and adds one from the next bad machine | It also counts as bad until those ballots have ended |

Each of the first four is a test that must be caught, as are the design's own broken variants.

## Liveness

Two proposers can outbid each other for ever, so "eventually" is false without a timing assumption. Instead, from every state the model runs one fixed, fault-free schedule, which must succeed.
That shows that no state is a dead end. It says nothing of how long a takeover takes.

## Sizes

At first the case with two machines did not end in 255 s of CPU. It became small enough by taking a run's own vote first, ordering alike witnesses, skipping refusals, and striking only its witnesses.
All the cases then took about 45 s of CPU on a busy machine. `KEYBRAID_MODEL_SIZE=1` lifts that last limit, and gives each other case a third ballot or one more start. Every case holds at both sizes.

| Thousands of states | Size 0 | Size 1 |
|---|---|---|
| One machine, three witnesses, a copy | 199 | 8,104 |
| Two machines, three witnesses, a copy | 495 | 12,420 |
| Three witnesses give way to another | 216 | 8,414 |
| Two bad machines in turn | 27 | 500 |
| Every voter bad | 248 | 10,127 |
| Commits with a standby that comes and goes | 1,565 | 12,307 |
| The same with a recorder | 207 | 1,579 |

**Left out:** more than three witnesses, for which a unit test checks only how quorums overlap; a late request of a ballot that its run has given up; the three models joined; ledgers, keepers and recovery sites; and the code that drives the register.

## The fault budget in the search

The search missed a node that skips its `Check`, since no seed cut an original off and spared its copy. The seeds from 5 × 2⁴⁰ do, and first caught it in their 39th.
Taking away the excuses for lost disks and copies failed none of the 956 seeds within the budget among 3,600 older ones. The new seeds found [L88](../bugs/L88.md) and [T11](../bugs/T11.md).

Two first tries gave false alarms. Aiming a fault at "the active machine" of a lone node made the search think that a partner had kept the disk: 21 of 500 seeds failed.
And a copy is a restart, so like any it may forget the token of a key that has been collected.

Before views, 6 of the first 6,000 new seeds failed. Counting from 5 × 2⁴⁰:

| Seed | Shows |
|---|---|
| 1465 | L88 |
| 2347 | [L89](../bugs/L89.md) |
| 2270, 4085 | A 400 for a key within one node, whose call was under way as the machine was copied. They look like L89. |
| 5360 | A lost key, from a site with a standby. Its cut-off original came back and renumbered before it had compared ledgers, as in L88. |
| 2828 | New keys for a retry, 70 ms after its master was revoked. The cause was not found. |

At `0ff237d5`, 2347 and 5360 still fail, while 2270, 4085 and 2828 pass, perhaps only because their runs have changed.
