# P23: one greedy pair had another site's two-path pair refused

**Found by** a model testing the core. It came with the fix of [P7](P7.md).

**How it showed.** A pair with `refuse_single_path` needed a quarter of a thin link for its second lane. Another site flooded that link, and over a quarter of the pair's calls were refused as `shortage`.

**Cause.** A second lane claimed a quarter of its stock's rate, eight times what it burns, so that it would give way to pairs with no other path. But a pair that refuses one path has no other either.

**Fix.** For 10 s after such a pair's request, its stock's second lanes claim just what they burn.

**Cost.** That stock's other pairs get second lanes on the same terms.

**Test.** `a_flood_elsewhere_takes_no_second_lane_from_a_pair_that_needs_one` in `scripted/supply.rs`.
