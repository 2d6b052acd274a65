# P3570: a master with many slaves is taken for one that ignores a pause

**Found by** a model testing [the bound on admissions](../decisions/cheap-refusals.md). It was in no release.

**How it showed.** In an overload, a master asked once for each of 40 slaves on one connection. 35 of its 38 refusals were held, which took 5.3 s in place of 0.1, and it was served last.

**Cause.** Any request soon after a refusal counted as a retry, but a pause is for one pair.

**Fix.** Only a request that repeats the refused one counts.

**Cost.** A caller that retries for several pairs in turn on one connection is not held.

**Test.** `a_call_for_another_pair_is_no_retry` in `crates/site/node/src/key_service/excess.rs`.
