# Pacing between bursts

## The problem

A link that bursts sets no ration, and key in its device counts against its band. So greedy stocks emptied it soon after each burst, and modest ones found nothing until the next ([P212](../bugs/P212.md)).
A ration there had turned dry spells into refusals.

## The rule

A stock in a lasting shortage leaves a part of the key that must last until the next burst. The part rises with its rate, to 60%. What it leaves shrinks to nothing by then, so the link acts like one that trickles.
The source applies this, since only it knows that the shortage has lasted: its refusals and detours have cost 15 s of its demand. Thin supply and smooth links are routed as before.

## Options

Each figure is one run of `generate SHAPE --nodes 24 --pairs 600 --supply 0.6 --duration-s 200 --head-start-s 20` with `burst_s = 20`. Small stocks have one or two pairs, and count from 80 s.

| Seed 61, grid and mesh, paced after 6 s of debt | Small stocks are served | Worst pair's share | Refused |
|---|---|---|---|
| No pacing | 78%, 74% | 30%, 37% | 37,494, 41,144 |
| Up to 50% | 91%, 87% | 51%, 46% | +2%, +4% |
| Up to 90% | 95%, 93% | 56%, 56% | +4%, +9% |

| Also tried | Result |
|---|---|
| Pacing after 6 s of debt, as credit ends | [P16](../bugs/P16.md)'s grid refused 844 in 60 s, not 594 |
| Up to 90%, with credit and pacing at 12 s | 6% to 21% more refusals than release 0.2.0 |
| Pacing bulk beside higher classes | It refused 37% more after a rush, since it already leaves their part |

## Results

These networks were new to the rule, but the 60% and the 15 s were chosen after seeing them. The third has a supply of 0.85 for 300 s, with bursts 5 s apart.

| Hub and halves of seed 402, grid of 403 | Small stocks are served | Worst pair's share | Refused |
|---|---|---|---|
| Release 0.2.0 | 83%, 85%, 98% | 47%, 53%, 52% | 32,294, 34,694, 17,002 |
| No pacing | 82%, 83%, 94% | 41%, 52%, 46% | 33,319, 34,814, 17,787 |
| As built | 94%, 97%, 97% | 57%, 47%, 56% | 32,597, 36,227, 18,367 |

An overload with bursts 300 s apart was not measured.
