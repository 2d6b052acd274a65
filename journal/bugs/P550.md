# P550: at 97.5% of the bound, up to 0.17% of rekeys are missed

Near the bound, each key burnt about 1% more link key than in release 0.2.0. At 97.5% of it, Tidewater missed up to 0.17% of rekeys in half an hour.

**Found by** a model measuring supply.

**How it showed.** `simulate saturation --seed 12 --load 1.2654`, which is 97.5% of the bound and has no bulk, missed 10,980 rekeys. Release 0.2.0 missed none. Each key served burnt 1.3% more link key.

**Cause.** A link counts as poor as it drains through bulk's window, so that other traffic leaves it to bulk. That window includes bulk's band. When a ration [replaced](../decisions/lots-and-bulk.md#bulk) the least band of 15 s,
the least window fell from 40 s to 22 s. Prices then rose at much smaller dips, and traffic went around them.

| Mbit of link key in that run's first 200 s | In keys served | In stocks | Check values | Left in pools |
|---|---|---|---|---|
| Release 0.2.0 | 587.3 | 11.5 | 4.8 | 185.2 |
| That, with `bulk_band_s` at 0.4 | 591.8 | 12.0 | 4.9 | 180.2 |
| This release | 592.3 | 14.0 | 4.3 | 178.2 |
| That, with `bulk_band_s` at 15 | 587.9 | 14.1 | 4.2 | 182.5 |
| With a window that never empties: `bulk_slack_s` at 3,600 | 588.3 | 14.2 | 4.2 | 182.0 |

Under 0.1 Mbit is discarded in each. No pair is critical, so nothing is held for that class.

**What lost.** With [this patch](../unfinished/P550.patch), the window is narrow only on a link that has lately carried bulk. Elsewhere it is as in release 0.2.0. A wide one everywhere would let bulk take up to 17 s more of a link's stored key.

That run then refuses none. Keys served burn 5,740 Mbit, against 5,789 before and 5,725 in release 0.2.0. This is `c8438a9b` with `--tune bulk_band_s=15`, which is the same as the patch where there is no bulk.
The other four seeds were not run again.

With the patch, seed 1391 of the fault search fails: a bulk pair within one node is refused for shortage for 30 s after the last fault. The cause was not traced.
Links that do carry bulk would keep the narrow window, and so its detours. Their cost there was not measured.

**Fix.** `leeway_s` widens the window only for the price, so bulk is admitted as before. Keys served in the first 200 s burn 588.0 Mbit, and whole runs of seeds 12 and 13 miss none of 6.8 million.
When it was first tried, `tidewater_on_slow_lines_refuses_nobody_once_it_has_started` failed on one rekey. That refusal was never traced, and the test passes since other changes moved its timing.

With it, `simulate saturation --seed 12 --load 1.2654` refuses none of 6,833,144. The other four seeds have not been run again. Seed 1391 is among the 2,000 that the search's test runs.

**Test.** `what_holds_bulk_back_burns_no_key_where_there_is_no_bulk` in `crates/lab/sim/tests/scenarios/thin_supply.rs`. Its first network may burn 0.5% more than with a wide band, and eight together 0.1%. It also runs the first without the fix, which must exceed that.

| Networks | With the fix | With `leeway_s` at 0 |
|---|---|---|
| The first | 0.21% | 1.10% |
| All eight | -0.03% | 0.05% |

So the sum alone, which the test had for a while, passes without the fix: only two of the eight show the bug. The first network's old limit of 0.1% was within its noise, which is about 0.2%.
