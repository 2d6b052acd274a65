# L233: a refused call took with it the keys that a copy had given to its retry

**Found by** the fault search, in seed 5497578140578, within the fault budget.

**How it showed.** An original refused a call with a token, and its second copy served the retry with other keys. The original restarted, and got those back from their deeds 7 s later. After 3 s more it erased them.

**Cause.** Keys that no reply has carried are given up after 10 s. That timer belonged to the token, and so also ended keys that had joined it since.

**Fix.** A deed that is believed cancels its token's timer, which starts again only if all of the call's keys are unseen.

**Test.** `the_seeds_of_l230_to_l234_and_t230_pass` in `crates/lab/sim/tests/search.rs`.
