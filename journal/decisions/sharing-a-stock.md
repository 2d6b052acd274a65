# Sharing a stock between pairs

## The problem

Links share key between stocks, and a stock served its pairs first come, first served. One pair that asked for 8,192 bits at
100 Hz from s15 to s18 raised the whole stock's claim to the top of its band and took most of what arrived. The 27 modest pairs
between those sites lost up to 55% of their rekeys, although their own claim would never have been refused.

## The design

A request's **rank** is what its pair will have had in the last 10 s or so once it is served, with whatever the pair already has waiting.

1. Lower ranks go first, in tiers of a factor of two.
2. If pairs two or more tiers up get over a ninth of the stock's key, a request is shipped for on the claim of the tiers below
   them, and gets only the bytes that it lacks. A whole lot on that claim would go to the greedy pair.
3. For 250 ms after a pair is refused for lack of key, a pair that has had a quarter more is refused at once. Floors cannot tell two
   greedy pairs apart, as both are above the top of the band.

A stock whose pairs are alike has one or two tiers, so it ships as it did before.

| Not chosen | Why |
|---|---|
| A stock of their own for greedy pairs | The grade in a key's ID has no room, and a pair that moved between stocks would overtake its ready keys |
| Keeping the last lot from greedy pairs | In a model it served 67% of the modest rekeys. No modest pair was refused without it, so it was not built. |
| Ordering by exact rank | Built first. The shares were the same to within 2%, but a pair's own requests could pass each other. |

## Results

`steady` with pairs added, `--duration 100 --head-start 20`. Nothing was tuned after the first run.

| Added | Modest rekeys refused: before | After | Each added pair, as a part of its exact share: before | After |
|---|---|---|---|---|
| s15 to s18: 8,192 bits at 100 Hz | 968 | 0 | 103% | 98% |
| s15 to s18: 256 bits at 1,500 Hz | Not run | 0 | | 97% |
| s15 to s18: four pairs, from 5 to 819 kbit/s | 2,251 | 0 | 14% to 225% | 88% to 116% |
| s04 to s37, and two from s06 to s45, starting late | Not run | 0 | | 86% to 109% |

At 1,500 Hz the greedy pair's own rekeys wait, for up to 360 ms. The simulated pair makes one call at a time, and a key that is
shipped on demand takes longer than the gap between them.

The first case as a `drill`, at `27c5394` on an 8-core machine of its own for 150 s: all 13,634 refusals were the greedy pair's, the
slowest took 3.9 ms, and it got 98% of its share.

## The cap

A cap is counted in the core, so a node's two machines cannot each allow it, and a repeat under an `Idempotency-Key` is free.
A master may be a second ahead of its rate, and the request that takes it further still passes. So no request is too large for a cap.
Requests count when they are admitted, not when they are served: otherwise thousands in flight together would all pass.
