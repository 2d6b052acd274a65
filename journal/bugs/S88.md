# S88: some far pairs never got a key

**Found by** the fault search with [lines](../decisions/lines-in-the-laboratory.md), in 98 of its first 1,000 seeds.

**How it showed.** At a round trip of 150 ms, and rarely of 60 ms, a pair went without keys for as long as the distance lasted.

**Cause.** Key was shipped and bound only while a call waited, or for a stock that was asked often. A far call ran out of time first, and left nothing for the next. Its shipments also counted as stalled after 40 ms.

**Fix.** A far stock keeps each pair's last request bound ahead, and its timers follow the round trip. See [the decision](../decisions/distance.md).

**Tests.** `a_hundred_seeds_with_poor_lines_…` in `scenarios/lines.rs`, and `scripted/distance.rs`.
