# P16: young links with rare bursts refuse up to 0.16% of rekeys

**Known issue.** Young links whose bursts are 20 s apart, with 7% to spare, refuse up to 0.16% of rekeys. That is up to three times as many as in release 0.2.0.

**Found by** a model testing supply.

**How it showed.** Links made 7% more than was asked for, in bursts 20 s apart, after a head start of one burst. `9f647e8` refused two to three times as many rekeys as `7c3bf81`.

**Cause.** Not floors: with none, the grid's 2,002 refusals became 1,960. A stock whose cheapest path was empty until its next burst would not go around. A detour is allowed by what its links hold beyond their own next burst, which on young links is nothing. `7c3bf81` counted 60% of that bridge as spare.

**Fix.** A stock has credit for dear detours: 6 s of its demand, less what it has been refused. A dry spell fits in that, and a lasting overload does not. There is none near a link that is plainly overdrawn.

| Refused | `7c3bf81` | Before | After |
|---|---|---|---|
| Hub | 566 | 1,124 | 290 |
| Grid | 559 | 2,002 | 462 |
| Cities | 345 | 1,005 | 218 |

**What failed.** Credit of 20 s with no other condition left 4 refusals on the grid, but an overload at 0.85 refused 45,053 in place of 25,019, and its worst pair fell from 75% of its share to 45%.
Stopping only at links that ration still took bulk's worst share in a rush from 64% to 48%.

**Cost.** An overload on links that burst refuses 4% more, since those set no ration. Shares are unchanged.

**What is left.** Young links that burst still refuse under 0.1% here, and more on a dozen nodes, where there are few ways around. [Routing](../../docs/routing.md#limits) asks for a longer head start.

**Test.** `a_link_that_waits_for_its_next_burst_is_gone_around` in `scenarios/thin_supply.rs`.

## Open again

| Refused in 200 s | Release 0.2.0 | `acebed48` | With `credit_s` at 10, not 6 | At 12 |
|---|---|---|---|---|
| Hub | 299 | 338 | | |
| Grid | 450 | 941 | 463 | 433 |
| Cities | 155 | 447 | 398 | 235 |

The cause was not traced. The grid got no better with 0.2.0's `dry_s` and `aim_power` (941), `first_softness_s` at 2 (1,050), `horizon_s` at 3 or 100 (1,588 and 1,301), or `credit_detour` at 3 (1,100).

**More credit is no fix.** At 12 s the grid's first 60 s go from 594 refusals to 393, against 356 in release 0.2.0. But a rush on links that burst then refuses 18,712 normal rekeys, against 15,254 to 16,387.

**Where the key goes.** By 60 s the grid's links hold 2.6% less of all key made than in that release: 0.9% more is in stocks, 0.6% in check values, and 1.6% was burnt for keys served.
Smaller lots made no gain. A `low_stock_s` of 0.7 halved the refusals in one run, and is the next thing to try, with its cost in waits.

**Test.** `and_as_well_as_in_the_last_release`, beside the first, is expected to fail.

## Pacing is not the cause

| Refused in 65 s, seed 77 | Release 0.2.0 | `1ce9f21d` | No pacing | `low_stock_s` at 0.7 | `headroom_s` at 10 | Both of those |
|---|---|---|---|---|---|---|
| Grid | 386 | 689 | 689 | 461 | 514 | 484 |
| Cities | 48 | 61 | | | | 37 |

So up to three quarters of the grid's rise goes when less is shipped ahead of need. Its stocks hold half again as much as in that release, and a top-up may take what must last until the next burst. Having top-ups leave that is the rule to try.
A `burst_doubt` of 0.05, 0.2 or 0.4 was worse: 992, 946 and 1,581.

Nor is [P550](P550.md) the cause: the grid refuses 338 in 45 s with either window.

## Top-ups are not the cause

Having top-ups leave half or all of what must last until the next burst was tried, on 30 nodes for 45 s. The grid's 129 refusals became 114 and 124, and the hub's 75 became 81 and 68. That is within the noise.
