# S88: some far pairs never get a key

**Known issue.** At a round trip of 150 ms, and rarely of 60 ms, a pair can go without keys for as long as the distance lasts.

**Found by** the fault search with [lines](../decisions/lines-in-the-laboratory.md), in 98 of its first 1,000 seeds. In seed 8796093022216 the master's node still answers `overloaded` 30 s after the last fault.

**Cause.** Not traced. Probably such a call needs more round trips than fit in its 190 ms.

**Test.** `a_hundred_seeds_with_poor_lines_…` in `scenarios/lines.rs`.
