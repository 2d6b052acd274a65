# S88: a shielded pair within a site gets no keys if it asks for too many and all other sites are far

A shielded pair within one site that asks for large batches could go without keys for as long as every other site is 150 ms away.

**Found by** the fault search with [lines](../decisions/lines-in-the-laboratory.md), in 98 of its first 1,000 seeds.

**What was fixed.** Key was shipped and bound only while a call waited, and a far call ran out of time first. See [the decision](../decisions/distance.md).

**Fixed later.**

| Seed | Cause | Fix |
|---|---|---|
| 8796093022211, 8796190036272 | A lane of 14 or more hops of 75 ms took over a second to book, and every booking was given up after 1 s | A far stock allows 125 ms for each node, up to 4 s. Links hold the pad for a second longer. |
| 8796093022226 | With only one path, a pair that refuses such keys kept any from being bound ahead for another. That one's calls needed two round trips. | A far stock binds them anyway, and the first pair passes over them |

**The last seed.** In 9895701650483 a pair within its site asks for 128 shielded keys at a time, and mostly got `overloaded`. At `a7ea154d` all 48 of its calls after the last fault were refused, 31 as `overloaded`. Since a refused call's work serves its next try ([L1541](L1541.md)), two of five are served, each in one round trip.

**The last cause.** The page was closed when that seed passed. Fresh seed 8797393024317 then showed the same, with keys of 1,024 bytes and a demand of about eight times the supply. In the 30 s after its last fault, nine calls in ten got `shortage` and the rest `overloaded` or `catching_up`, on each of four tries.
The `overloaded` ones come in bursts, as a lot arrives. A retry after one gets `shortage`, so that call's work was not kept. A shipment's least size grew with what was asked, so the stock waited for more than its links held. [S2424](S2424.md) has the fix. Before it:

| Round trip | An order every | Served in 20 s, within four tries |
|---|---|---|
| 2 ms | 60 ms | 45 |
| 150 ms | 300 ms | 51 |
| 150 ms | 60 ms | **0** |

**Tests.** `a_shielded_pair_that_asks_for_too_much_…` in `crates/lab/sim/tests/scripted/far_retries.rs` has that table and now needs 30 in each row. `the_seeds_of_s88_and_s1060_pass` and `the_last_seeds_of_s88_and_s420_pass` in `crates/lab/sim/tests/search.rs`.
