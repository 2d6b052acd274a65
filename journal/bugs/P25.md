# P25: a cut of about 5 s and one witness's restart still discarded the reserves

**Found by** a model testing the core.

**How it showed.** As [P20](P20.md), in 4 runs of 11, if the cut ended just before 5 s were up.

**Cause.** The wait began again only if a quorum had been absent. After a shorter cut it never was, and the slowest witness's 5 s were nearly all the node's own cut.

**Fix and cost.** Those of [P21](P21.md).

**Test.** `sleepers::a_cut_of_any_length_leaves_a_witness_its_time_to_answer`.
