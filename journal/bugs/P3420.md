# P3420: at a busy site, a machine's return misses more rekeys than its loss

**Known issue.** At 70% of a site's peak, hundreds of rekeys can be refused or late in the two seconds after a machine comes back.

**Found by** a model measuring takeovers.

**Promise.** DSK27, and the 200 ms. **Takes** one fault, and little spare CPU.

**Steps.** With 2,000 pairs at 4,550 rekeys a second and one core for each machine, kill or pause an active machine for a second. Expected: no miss. Got: in the five seconds after the return, 608 and 1,258 in the worst two of 48 faults, and none in most. No key was wrong. The host was shared, and the misses came when it was slow.

**Cause, traced in part.** The machine is a member as soon as it has stored its copy, so each reply waits for it. It then loads its whole ledger in steps with no rest between them, folds the copy and compares trails. That filled its core for 0.3 s with 100,000 keys, and commits took up to 140 ms. The active machine meanwhile spends a tenth of its core on the recorder's copy and the trail. Which of those matters most was not separated.

**Fix, in part.** It no longer loads the ledger a first time while the copy arrives.

**Fix to try.** Keep the ledger that it has, and load again only the pages that the copy changed. Or rest between steps while commits come, which would put off its cover.

**Tests.** `a_machine_that_comes_back_would_not_load_its_unchanged_keys_again` in `crates/lab/sim/tests/scripted/standbys/stalls.rs` shows the cause: with 12,800 keys it loads for 48 ms as a member, and for 4 with none. The misses show in `the_end_of_a_pause`, in `bugs/cases/p2430_faults_at_70_percent_of_the_peak.py`, by timing. That is smaller than the find: 1,000 pairs on two shared cores.
