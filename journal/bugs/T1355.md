# T1355: the search holds a site to a raise of the lifetime that it never ran with

**Known issue.** The fault search can report an expired key as lost, if `key_lifetime_s` was raised and lowered again while the master's site was paused and then killed.

**Found by** the fault search, in seed 12094827913077, which is within the fault budget.

**How it showed.** Site 3 issues a key at 11.6 s, under a lifetime of 12 s. That is raised to 40 s at 13.8 s, and lowered again at 14.1 s. Neither of the site's machines takes a turn from 13.4 to 15.8 s.
Afterwards both of the key's nodes announce 12 s, also as their longest. The source ends the key at 28.2 s, and the slave gets `NotFound` at 28.9 s. So the key had more than its lifetime.

**Likely cause.** `may_expire_s`, in the checker, counts the raise. `take_back_lifetime` is meant for a setting that no machine has run with. Why that missed this one was not traced.

**Fix to try.** Count a raise only if the node took a turn under it.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` expects the failure.
