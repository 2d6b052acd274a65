# S88: a shielded pair within a site can get no large batches if all other sites are far

**Known issue.** A shielded pair within one site that asks for large batches can go without keys for as long as every other site is 150 ms away.

**Found by** the fault search with [lines](../decisions/lines-in-the-laboratory.md), in 98 of its first 1,000 seeds.

**What was fixed.** Key was shipped and bound only while a call waited, and a far call ran out of time first. See [the decision](../decisions/distance.md).

**Fixed later.**

| Seed | Cause | Fix |
|---|---|---|
| 8796093022211, 8796190036272 | A lane of 14 or more hops of 75 ms took over a second to book, and every booking was given up after 1 s | A far stock allows 125 ms for each node, up to 4 s. Links hold the pad for a second longer. |
| 8796093022226 | With only one path, a pair that refuses such keys kept any from being bound ahead for another. That one's calls needed two round trips. | A far stock binds them anyway, and the first pair passes over them |

**What is left.** In 9895701650483 a pair within its site asks for 128 shielded keys at a time, and mostly gets `overloaded`. It was not traced further.

**Tests.** `the_seeds_of_s88_and_s1060_pass` and `a_shielded_pair_within_a_far_site_would_get_its_batches` in `crates/lab/sim/tests/search.rs`.
