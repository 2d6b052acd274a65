# S88: a shielded pair within a site can get no large batches if all other sites are far

A shielded pair within one site that asks for large batches could go without keys for as long as every other site is 150 ms away.

**Found by** the fault search with [lines](../decisions/lines-in-the-laboratory.md), in 98 of its first 1,000 seeds.

**What was fixed.** Key was shipped and bound only while a call waited, and a far call ran out of time first. See [the decision](../decisions/distance.md).

**Fixed later.**

| Seed | Cause | Fix |
|---|---|---|
| 8796093022211, 8796190036272 | A lane of 14 or more hops of 75 ms took over a second to book, and every booking was given up after 1 s | A far stock allows 125 ms for each node, up to 4 s. Links hold the pad for a second longer. |
| 8796093022226 | With only one path, a pair that refuses such keys kept any from being bound ahead for another. That one's calls needed two round trips. | A far stock binds them anyway, and the first pair passes over them |

**The last seed.** In 9895701650483 a pair within its site asks for 128 shielded keys at a time, and mostly got `overloaded`. It has passed since a refused call's work serves its next try ([L1541](L1541.md)), which is the likely cause. That was not traced, and no other seeds were sought. First tries are still refused, as [P531](P531.md) says.

**Tests.** `the_seeds_of_s88_and_s1060_pass` and `the_last_seeds_of_s88_and_s420_pass` in `crates/lab/sim/tests/search.rs`.
