# T781: the fault search excuses too much

**Found by** a model reading the journal against the code.

**Takeovers.** Seeds with slow disks gave takeovers no deadline. A pair that misses a rekey there must now finish another within half a second and 15 syncs. With no allowance for syncs, 3 of the first 400 seeds fail, with 5 syncs one, and with 10 none.

**Keys that stay on disk.** The search excused a collected key that waited to expire, if word of its collection may have been lost.

- `Stranded` is gone. A moved slave's home already repeats each [visit](../../crates/site/core/src/stock/forwarding/visits.rs) until every holder has stored it. Judging those keys found one gap, [K1520](K1520.md).
- `ForgottenByBoth` needs the node that answered the slave to have failed before it could tell the master's, or both to have gone back. A token or a move used to be enough, with an old disk at any later time. What is left is the limit of [K726](K726.md), which 47 of the 300 seeds with one bad machine reach. That page says why no rule can end such a key, and names its test.
- A moved slave's keys that were read under a token were not judged at all. They must now be gone after 93 s of newer keys.

**Test.** `three_hundred_seeds_with_one_bad_machine_…` in `crates/lab/sim/tests/search.rs`, and `a_collection_is_undone_only_by_losing_the_record_of_it` in the checker's tests.
