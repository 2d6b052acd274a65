# Shortages with three classes and mixed key sizes

The rules before these are in [lots-and-bulk.md](lots-and-bulk.md) and [explicit-ration.md](explicit-ration.md). They were chosen with one class and one size of key.
With more, quiet pairs lost a tenth of their rekeys ([P2790](../bugs/P2790.md), [P2793](../bugs/P2793.md)), refusals outlasted a rush ([P2791](../bugs/P2791.md)), and bulk was refused beside spare key ([P2792](../bugs/P2792.md), [P2796](../bugs/P2796.md)).

## Method

All figures are simulated. Beside those bugs' own scenarios there were generated meshes, grids, hubs and halves of 14 nodes and 160 pairs. Of their flows 15% are critical and 15% bulk, with keys of 128 to 2,048 bits.
Networks 1 and 2 of each shape chose the rules, with a few runs on 3 and 4. Networks 7 and 8 are under [Results](#results).

| Case | Load, as a part of the bound |
|---|---|
| Deep and mild | 1.7 and 1.35 for 130 s. Forty more pairs of sites ask for 3 to 24 bytes a second. |
| Rush | 0.88, with the lower classes doubled from 5 s to 60 s of 110 |
| Ample | 0.9 for 60 s, after a head start of 20 s |

Runs are chaotic. A count of late refusals can double with the seed, so only large gains below are sure.

## What was kept

Each row adds to those above it.

| Change | Its gain |
|---|---|
| The critical floor is an account; slight stocks borrow, detour and ask for one key | P2790, on three seeds: 241 quiet refusals became 1 |
| Bulk may take a path that rations nobody | P2792: 38 left on three seeds. Ample: 444 became 277. |
| Key that is newly set aside comes out of bulk's gap | Ample: 277 became 99 |
| Bulk's mark is lowered from the level after the hold | P2796: the last 3 |
| A claim counts over the stock's wait, and stocks under half of the ration borrow | P2793: 65 became 10. Mild: 274 quiet refusals became 65. |
| The ration counts only key beyond one usual shipment | P2797: worst flows of 16%, 34% and 39% became 66%, 79% and 78% |
| A link forgets its ration once refusals ease, and savings lie above the critical floor | P2791: 159 refusals from 5 s after the rush became 20 |
| A seldom refused stock may take a detour with no more scarce links | P2790: 31 became 6 |
| A slow stock on short links fetches its next key between calls | P2793: 6 on three seeds became 2 on six |
| A flood of bulk leaves one largest key | [S3593](../bugs/S3593.md): 75% refused became none. It costs P2797's worst flows about 15 points. |

## What was not

[The patch](loans-of-held-key.patch) has most of these behind tuning values.

| Option | Result |
|---|---|
| Lending 2 s of the key that is held for a cut | It did best in mild overloads, with worst flows of 48% to 63%. But the hold follows the level down, so each loan lowers it for good, which breaks the promise to critical pairs. |
| Lending everything to any stock under half of the ration | P2790: 83 quiet refusals, against 6. A ration that is still five times too loose has the greedy under half of it. |
| Tightening the ration as the level falls, to damp it | 2% fewer refusals in a rush, but P2797 lost 12 points and P2790 had 6 against 0 |
| Dear detours for any stock under half of the ration | On a grid of 24 nodes at a supply of 0.85: 15% more refusals, and a worst share of 59% against 68% |
| Judging that refusals have eased from any number of bookings | On the shielded hub of [P7](../bugs/P7.md), chance falls spent the savings: 36 pairs of sites were refused late, against 5 |
| Bulk's detour beside a link that is short for normal stocks | Bulk was served before them |
| Such a free detour for every stock | 3% more refusals in mild overloads |
| Claiming no more than the stock now asks for | P2791: 132 late refusals, against 86 |
| Taking a fall to 85% for the end of a shortage | Noise set it off during the rush, and the savings were gone by its end |
| Savings of 8% or 10%, not 4.5% | Within the noise |
| Saving the first 1.5 s at 15% of the rate | No gain after a rush |
| A critical floor that its class may spend to nothing | Three critical rekeys were refused, in two of about 130 overloads. So lower classes always leave three tenths of it. |
| Bulk's explicit ration for a flood on its own | P2797: 21% to 49%. With the flood's gap on every link, three times as much bulk was refused after a rush. |

A two-level design over 13 of these values, with 96 runs each of rush and mild, found only one effect on quiet pairs or late refusals that was above the noise: forgetting the ration.

## Wrong guesses

- P2797 was taken for a fault of bulk's rules. The same flows did as badly in the normal class.
- P2796 was put down to the hold growing too fast. The mark was simply computed from the wrong level.
- Late refusals were put down to a ration that stays tight. With that mended, they come from load that swings between parallel links.

## Results

These are eight networks of each case, one run each, from `bc15efe4` to this change. Refusals count in keys of 256 bits. A quiet pair of sites asks for under half of the least share that any refused one is due.

| | Before | After |
|---|---|---|
| Deep and mild: critical refusals | None | None |
| Deep: quiet rekeys refused, and their median count | 14%; 80 | 8%; 33 |
| Mild: the same | 8%; 73 | 6%; 40 |
| Deep: worst normal flow | 5% to 36% | 15% to 51% |
| Mild: worst normal flow | 9% to 68% | 6% to 58% |
| Deep and mild: normal refusals | 174,484 | 175,074 |
| Deep and mild: keys over one path | 48,462 | 24,089 |
| Rush: normal and bulk refusals | 27,205 and 25,138 | 28,506 and 23,601 |
| Rush: normal rekeys refused from 5 s after it, and the last | 43; 8 to 36 s | 35; 5 to 9 s |
| Rush: the same for bulk | 491; 11 to 39 s | 383; 12 to 39 s |
| Ample: bulk refused | 416 | 90 |
| One grid of 16 nodes with a cut, a slow link and a dead relay: missed on five seeds | 380 | 548 |

On six fresh seeds, the scenarios of P2790 and P2792 to P2796 all held, and P2791's held on three.
So the aims of 99% for quiet pairs and 60% of a share for every flow are met at a bottleneck, and **missed in an overload of a whole network**. The aim of no refusal from 5 s after a rush is missed too.
On the networks that chose the rules, quiet pairs lost only 1% to 3%, but normal refusals from 5 s after a rush were up to twice as many as before.

These figures are from before the mends of [two regressions](#two-regressions).

## What stands in the way

Prices swing the load of a link between a tenth and three times its inflow, over 15 to 25 s, and its ration by a factor of ten. That is harmless with 10 s of key in hand, but a link leaves a rush with 1 to 3 s.
The same swings give long paths the tightest ration of the moment ([P3640](../bugs/P3640.md)). Ending them needs prices that are steady in a shortage, and [earlier attempts](explicit-ration.md) at that cost thin networks more than they gained.

## Two regressions

With these rules the shortened `shortage` gave its worst pair 79% of a share, where its test needs 80%. Lowering `light_share` to 0.3 passed that, but made [P6](../bugs/P6.md)'s script miss 2,720 rekeys. Lowering `eased_part` to 0.5 passed both.
Each had only redrawn a seed, and both values are back. The causes were [P4080](../bugs/P4080.md), where links that were only low began to ration, and [P4081](../bugs/P4081.md), where a ration was lifted in the middle of a shortage.

| The test's shortage, on seeds 1 to 4 | Worst share, % | Delivered, % of the bound | Missed |
|---|---|---|---|
| `bc15efe4`, before these rules | 87, 85, 85, 86 | 93 to 94 | 0; 1,180; 944; 731 |
| With P4080's fix, and a ration that is never forgotten | 84, 87, 86, 87 | 95 to 96 | 0; 539; 332; 0 |
| **With both fixes** | 80, 86, 86, 86 | 96 to 97 | 0; 121; 0; 0 |

So the "about 90%" of before was wrong: it was 86%. Seed 1 is the test's, and passes narrowly.

That case takes two minutes, so the options were compared with only the busiest site's traffic, and on [P2791](../bugs/P2791.md)'s rush. The rush's test allows 80.

| How a link forgets its ration | Worst share, % | Refused from 15 s after the rush, on eight seeds |
|---|---|---|
| `bc15efe4` | 79, 81 | 382 |
| Over 2 s | 76, 81 | 44 |
| The same, with `eased_part` at 0.5 | 83, 79, 79, 83 | 30 |
| Never | 88, 87 | 225 |
| Over 2 s, while it is asked for under 1.2 times its inflow, with an early form of P4080's fix | 86, 78, 82, 88 | 26, without that fix |
| Over 10 s | 85, 79, 84, 85 | |
| **Over 10 s, with P4080's fix** | 82, 82, 83, 82, 83, 84, 79, 83 | 15, and 52 on the test's seeds |
| That, while it is asked for under its inflow | | 282 on the test's seeds |

Forgetting also erases the price that makes the rations of a cut agree. That probably explains what is left on seed 1, where the same flows get less throughout. Keeping that price was not tried.

**The cascade** was P4080 too, but for what it missed already. On ten seeds, `bc15efe4` missed 774, these rules 1,029, and with both fixes 755. Two seeds have nearly all of those, as a corner's link is slowed and its others run dry with 10% to spare.

Undoing all these rules was turned down, since with both fixes they do as well as before or better in each of these cases, but for one seed's worst share.
