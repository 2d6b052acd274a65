# P7: second lanes starved other pairs, and bulk is refused with ample supply

**Found by** a model testing supply. It is fixed in part.

**How it showed.** With supply at 1.3 times demand, a large stock's second lanes emptied two thin links, and the critical or normal pairs that needed those were refused.

**Cause.** A second lane had no floor.

**Fix.** It claims its stock's class, at a quarter of its stock's rate, and links enforce that. At the whole rate, a stock at its ration would lose its second path in any wide overload. At the lane's own rate it would outrank the pairs that it starved.

**Cost.** Where links cannot carry both lanes, keys take one path and are marked, and pairs that refuse those are refused.

**Still open.** Bulk must leave a band of up to 21 s, so it is refused on young links and after a rush. Floors also refuse a little before a true shortage. Its draw on a large reserve is mended with [T1](T1.md).

**Test.** `second_lanes_do_not_starve_the_pairs_that_need_their_links` in `scenarios/slow_links.rs`.
