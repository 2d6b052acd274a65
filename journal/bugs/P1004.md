# P1004: a moved master's old tokens are never freed while its former home counts as recovered

**Found by** a model testing the core, in a record of retries under random moves and faults.

**Promise broken.** At the end of its keys' lifetime a retry gets `catching_up` for a few seconds, and then new keys (`docs/api.md#lost-replies`). `docs/recovery.md` allows 503 only until the site is back.

**How it showed.** Alice got a key at west and moved to south. West was stopped until its other application was recovered at north, and was then started again. Her retry still got `catching_up` 25 s after the key had expired, in 3 runs of 3, and after 100 s in the record. If west restarts before it is recovered, she gets new keys after about 5 s.

**Cause.** `erase_ended` (`crates/site/core/src/stock/estates.rs`) keeps a deed while `may_grow` holds for its source: that has a recovery, whose estate is not whole here. South is no recovery node of west's, so it never fetches that estate. The deeds stay until the operator ends the recovery.

**Test.** `bugs/cases/p1004_token_of_a_recovered_former_home.py`.

**Fix.** `may_grow` holds only at a node that fetches the estate. The fault search found the same bug, in seed 12094627917412.

**Cost.** None in service or format. It was not timed.
