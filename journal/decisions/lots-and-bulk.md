# Lots, bulk and modest pairs

Four faults were mended together, since each moves the others' figures: [P53](../bugs/P53.md), [P6](../bugs/P6.md), [P7](../bugs/P7.md) and [P48](../bugs/P48.md).
All figures are single runs of `simulate`. Thin supply is chaotic, so a change of timing alone can turn no refusals into a hundred. Values were chosen on the scenario tests, the bugs' own cases,
and `keybraid generate SHAPE --nodes 30 --pairs 900 --seed 61`.

## Lots

A shipment spends 4 bytes on its check value, and its unused part lies idle. For a stock that takes r bytes a second for T seconds, their sum is least at a lot of √(8rT).
No fixed T suits both a thin margin and a cold start. And a stock that was refused a whole lot fell straight to one key, where the check value is 12%: in a shortage nearly every shipment was such a one.

So routing now asks only for what requests lack, and sizes the lot afterwards, from the path. T grows with the square of what the path has to spare, so all stocks together hoard a fixed part of what
links hold, and give it back as those drain.

| Refused | Mesh with a margin of 3.4% | Tidewater with one burst in hand | With 2 s in hand | After every node restarts | Worst pair in a local shortage |
|---|---|---|---|---|---|
| Release 0.2.0, with 1 byte | 0 | 3,296 | 1 | 631 | 89% |
| Fixed lots of up to 512, and then one key | 332 | 15,481 | 22 | 3,112 | 77% |
| Sharp young prices from here on. T = 20 × seconds held, and twice the stock's age at most | 489 | 7,851 | 0 | 245 | |
| T = 30 × their square, and hardly limited by age | 0 to 58 | 13,619 | | 772 | |
| That, and T at most four times the age | 510 | 9,767 | | 663 | 79% |
| **The factor of 30 grows with age, a bridge is not spare, and a rationed lot follows what its stock gets** | 0 | 9,006 | 0 | 0 | 84% |

| Also tried | Result |
|---|---|
| No part of a bridge counts as spare | 18,932 with one burst in hand, as lots fell to one key |
| A lot may not take a link near dry | The mesh went from 11 to 479. Small lots at low levels feed on themselves. |
| A refused stock waits for 128 bytes (kept) | 2% fewer refusals in a wide overload, and little else |
| An old stock takes at least 160 bytes (kept) | Check values in a wide overload fell from 2.9% to 2.3%. Release 0.2.0 spent 1.2%. |
| A rationed lot is sized for 100 s, not 50 | 1% fewer refusals in a wide overload, but a local shortage outlasted its repair by 6 s, not 3.4 |
| Rationing starts at 0.22 s in hand, not 0.35 | The mesh gained about 0.2% of load, but a wide overload's worst pair fell from 71% to 59% to 66%. With 0.25 s, and an aim that grows more steeply (kept), it is about 72%. |

## Young prices

Each price added 2 s to a link's spare key, so after a restart all links looked alike. The first mend added 0.3 s on a young *link*, whose age was gossiped. A repaired link then looked dearer than the rationed ones beside it,
and a local shortage lasted 9 s past its repair. Going by the *node's* age treats all links alike, and needs no field. It does nothing for links that all run dry while their nodes keep running.

## Bulk

Bulk was shared by a band of up to 21 s, which a rush emptied and which took minutes to fill. A ration shares it with no band, but the band had also kept stored key from bulk.
These are a mesh, grid, hub and halves at 180% of the bound for 80 s and then 90%, with 30% bulk.

| | Normal refusals, against release 0.2.0 | Bulk is refused for so long after the rush |
|---|---|---|
| Release 0.2.0 | | 75 to 119 s |
| A ration, and no band | +21% to +55% | 17 to 35 s |
| And a gap that trails the level by 3 s | −4% to +1% | 17 to 102 s: a dip in the inflow met the gap |
| By 9 s, and a smaller margin | +2% to +12% | 10 to 37 s |

So the gap trails by 4 s, and by 10 s after a shortage. It is at least 3 s while the link rations a higher class, or a bulk stock that had had nothing was served before a rationed normal one.
A link with no higher class sets bulk no ration: one that did refused 771 on the thin mesh. A margin that bulk's ration had to build at once delayed recovery, and none at all cost normal pairs
up to 400 rekeys in a flood. So it is 0.7 s, and grows over 80 s: at 2 s the halves were refused until 171 s.
One very large normal stock is held back by its band before any link rations, and bulk took 9% more from it. So the gap is also twice that band.

## Modest pairs

The exact rule would claim what the stock would get if no pair had more than this one. But when modest pairs make up most of a stock, that is nearly the stock's own claim, and noise in the ration refuses them.
So a modest pair claims the stock's rate times its part of what the greediest has had. That lets a stock exceed its ration only while it has a greedier pair to cut. The stock's own claim is tried first, since it brings a whole lot.
Alice of [P48](../bugs/P48.md) lost at most one rekey in 600.

## The judge

Exact fair sharing failed two checks, so both were replaced.

- **Bystanders** ([P9](../bugs/P9.md)). A pair of sites may be shed if its exact share, with 3% of each link gone in overheads, is less than it asks. Such pairs must still get nine tenths of their shares between them, and each must get half.
- **Early refusals** ([P7](../bugs/P7.md)). In a shortage that is proved, scarce links count as dry once they hold 2 s. Taking 2 s off the supply itself would have excused refusals after a restart.

## Results

Seed 301 chose nothing. The overloads have 60 more pairs of sites, and a further pair in each busy stock, which ask every 1 to 120 s. Pairs count as asking for under half of their share if their
whole stock asks for under half of the least that any refused stock is due, or they ask for under half of what their neighbours are. The worst pair can be one that is due a key or two.

| Mesh, grid and hub | Such pairs are served | Those that got nothing | Worst pair of sites | Release 0.2.0, on the grid |
|---|---|---|---|---|
| Supply 0.85 | 97.0%, 96.1%, 99.5% | None of 1,037 | 50%, 75%, 87% | 96.8% served |
| Supply 0.6 | 92%, 89%, 98% | 4 of 410 | 50%, 0%, 0% | 95% |
| That, with bursts | 68%, 67%, 82% | 29 of 533 | 0%, 0%, 39% | |

So the aim of 99% is met on the hub and on P48's diamond only, and a wide overload is **no better than before, or worse**. Most of the loss is in small stocks. Their links probably run empty for moments, which was not traced.

| Mesh, grid, hub and halves after a rush, with 30% bulk | Release 0.2.0 | Now |
|---|---|---|
| Bulk's last refusal, in seconds after it | 69, 119, 38, 52 | 33, 20, 8, 9 |
| Normal's | 2, 7, 1, 7 | 5, 8, 3, 5 |
| Normal refusals | | −4%, −2%, −25%, −5% |
| The same with a tenth critical, for which links now hold half of their key | | +54%, +40%, +38%, +40% |

**The held key is all of that rise.** These are the same four networks at `86234301`, with a tenth of the flows critical and three tenths bulk, at 90% of the bound and 180% from 20 to 100 s of 130.
With a head start of 30 s, ten minutes of critical traffic is more than half of what a link has, so that half is held.

| Against release 0.2.0 | Normal refusals | Bulk refusals |
|---|---|---|
| As built | +33%, +27%, +91%, +42% | +20%, +36%, +57%, +28% |
| With nothing held | −14%, −1%, −26%, −10% | −2%, +6%, +7%, −1% |

A flood of 30 s on the young triangle got 97% of its share, and no refusal took 10 ms.

| Refused in longer runs | Release 0.2.0 | `86234301` or `800a237a` |
|---|---|---|
| A supply of 0.85 for 1,800 s | 211,508, at 97.5% of the bound | 219,546, at 96.0% |
| A supply of 0.6, with critical pairs | 76,609, and the worst pair gets 63% of its share | 81,222, and 49% |
| A bulk flood, and then a rush | 37,881 bulk | 37,207 bulk |
| A long bulk flood | 143,224 bulk | 144,353 bulk |
| A rush with bursts 300 s apart | 171,438 | 170,923 |
| A rush on full reserves; shielded keys | None | None |

Check values still take about 1% more of the key in a wide overload than one byte did.

Tidewater misses the aim of no refusal in 1,800 s at 97.5% of the bound. Check values take 0.6% of all key, of a margin of 2.5%.

| `simulate saturation`, `86234301` | Seed 11 | 12 | 13 | 14 | 15 |
|---|---|---|---|---|---|
| `--load` | 1.2653 | 1.2654 | 1.2708 | 1.2681 | 1.2697 |
| Missed, of 6.8 million | 2,722 | 11,547 | 2,964 | 390 | 4,888 |

**It is a regression.** On seed 12, release 0.2.0 misses none, and `1ce9f21d` misses 10,980. Refusals begin at 1,368 s, as the links around `s15` run dry, and 84% are of that site's pairs.
Check values cost no more than they did, and pacing came after the figures above. Each key served burns 1.3% more link key, all through the run, so its paths are longer.

| Mbit of link key, of 6,267 | In keys served | Check values | In stocks | Left on links |
|---|---|---|---|---|
| Release 0.2.0 | 5,725 | 42 | 9 | 488 |
| `1ce9f21d` | 5,789 | 41 | 11 | 424 |

The cause is bulk's narrower window: see [P550](../bugs/P550.md). In the first 200 s, served keys burn 587.3 Mbit in that release and 592.3 now. Young prices and lots explain little of it: `first_softness_s` at 2 gives 592.1, `horizon_s` at 0 gives 591.5, and `usual_lot_bytes` at 512 gives 591.7.
