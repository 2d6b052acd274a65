# P7: a hub can refuse shielded rekeys for minutes after a rush

**Known issue.** A hub can refuse a few shielded rekeys for minutes after a rush.

**Found by** a model testing supply. It is fixed in part.

**How it showed.** With supply at 1.3 times demand, a large stock's second lanes emptied two thin links, and the critical or normal pairs that needed those were refused.

**Cause.** A second lane had no floor.

**Fix.** It claims its stock's class, at a quarter of its stock's rate, and links enforce that. At the whole rate, a stock at its ration would lose its second path in any wide overload. At the lane's own rate it would outrank the pairs that it starved.

**Cost.** Where links cannot carry both lanes, keys take one path and are marked, and pairs that refuse those are refused.

**What the fix broke.** `critical_pairs_lose_nothing_in_a_deep_overload_and_others_are_refused_at_once` in `scenarios/classes.rs` had 19 refusals of over 10 ms, where it allows 12. A lane that the floors kept out was awaited for 80 ms, like one whose link is coming back, and meanwhile others took the first lane's key. Routing now says when only the floors are in the way, and then a request does not wait, unless a link is reopening or either node has just started. In that test:

| Second lanes | Refusals over 10 ms | Longest refusal | p99.9 of served waits | Keys over one path, of about 33,700 |
|---|---|---|---|---|
| No floor | 0 | 3.8 ms | 5.7 ms | 4 |
| A floor, and awaited | 19 | 81 ms | 83 ms | 420 |
| Not awaited if only floors are in the way (kept) | 0 | 4.6 ms | 5.8 ms | 675 |
| Nor if a link is empty | 0 | 4.6 ms | 5.8 ms | 486 |

The last was left out, since a link that has just come back may look empty for a moment. It was not tried under faults.

Bulk on young links is mended by [credit](P16.md), and its draw on a large reserve with [T1](T1.md).

**Bulk after a rush** had to leave a band of up to 21 s, and was refused until the links had filled. It now has [a ration](../decisions/lots-and-bulk.md#bulk): on the triangle its refusals end at 105 s, not 147, and on the halves at 121 s, not 379.

**Early refusals** were the check's fault, since fair sharing needs key in hand. It now [allows 2 s](../decisions/lots-and-bulk.md#the-judge) of each scarce link.

**Still open.** A hub with shielded keys refuses up to four rekeys in 6,000 for minutes after a rush. `a_shortage_does_not_come_back_with_the_next_dip` in `scenarios/long_runs.rs` had passed by chance:
at eight loads within 0.03% of its own, five failed, both with and without the question that [L15](L15.md) added to each `dec_keys`. It now tries several loads, and is expected to fail. With no savings 5 to 20 were refused, and with half as much again, 10 in one run of four.
The test still needs savings: over its eight loads it allows 32 pairs of sites to be refused late. Two versions of the code had 8 and 15, and without savings 55 and 59.

**What was tried.** After a rush a link gave up bulk's band, and built it again from its surplus and a part of what bulk took. On the triangle, whose rush ends at 100 s:

| Bulk's band | Bulk is refused until | Cost |
|---|---|---|
| As it is | 146 s | |
| Half of the surplus, and a quarter of what bulk takes | 139 to 151 s | |
| A quarter, and a tenth | 115 s, and 235 s in place of 387 on the halves | Normal pairs are refused 5% to 36% more |
| None | 101 s | They are refused before bulk for 24 s |

The band kept the classes in order as the next rush began, so none of those was kept. Credit at overdrawn links ended the early refusals, but took from bulk's fair share.

A link now forgets its ration as soon as refusals ease, as [P2791](P2791.md) tells. That does not end the hub's refusals, which come minutes later, with a dip in its links' rates.

**Test.** `second_lanes_do_not_starve_the_pairs_that_need_their_links` in `scenarios/slow_links.rs`, and `bulk_is_served_on_young_links` in `scenarios/classes.rs`.
`bugs/cases/p7_refused_with_ample_supply.py` has both rushes, and the early refusals at loads of 0.98, 0.99 and 1.
