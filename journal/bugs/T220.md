# T220: the search expects a copy to forget its keys when the original reloads

**Found by** the fault search, in seed 5497558150504, which is within the fault budget.

**How it shows.** A second copy issues keys that fill a pair's quota, and refuses the master. The search accepts those refusals. At 12.886 s the original learns that it has been replaced, and loads its disk again.
The copy's next refusal, at 12.972 s, is called false.

**Cause.** The search's, not a node's, and another case of [T11](T11.md). It takes each start of a node to clear the count, and does not record which of two processes started or refused.

**Fix.** The search says which calls go to the copy. Keys outlast a start only if that copy both issued them and refuses.

**Test.** `and_so_does_one_that_runs_on_while_the_original_reloads` in `crates/lab/check/tests/quota.rs`.
