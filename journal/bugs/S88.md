# S88: a few far pairs never get a key

**Known issue.** A pair can go without keys for as long as its site's witnesses are 150 ms away, or every link of its path is that long.

**Found by** the fault search with [lines](../decisions/lines-in-the-laboratory.md), in 98 of its first 1,000 seeds. It now shows in 14 of the first 700, of which the six that were looked at all have such lines.

**What was fixed.** Key was shipped and bound only while a call waited, and a far call ran out of time first. See [the decision](../decisions/distance.md).

**What is left.**

| Seed | Answer | Cause |
|---|---|---|
| 8796093022226, 8796093022267 | `overloaded`, which is not the true reason | The recorder is 150 ms away. Probably a reply's commit queues behind another, so it needs two round trips. |
| 8796093022211 | `warming_up` | Every hop takes 75 ms. Probably a booking is given up after 1 s. |
| 8796093022283 | `shortage`, for a large bulk request | Not traced |

**Test.** `a_hundred_seeds_with_poor_lines_…` in `scenarios/lines.rs`.
