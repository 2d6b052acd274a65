# T1354: the search gives a recovered slave too little reading to move on from a key

**Known issue.** The fault search can report that a collected key stays on disk, when its slave is at a recovery node that has counted less than the minute of later reading that finishes it.

**Found by** the fault search, in seed 12094827910882, which is within the fault budget.

**How it showed.** A slave reads a key under a token at 2.8 s. Its site is down from 10.6 to 19.0 s, and the slave stays at its recovery node. The site still stores the key at 118.5 s.

**Likely cause.** The site first names the key to that node as a [stray](../../crates/site/core/src/stock/ledger/strays.rs) at 24.1 s. The slave's next new key is at 34.5 s and its last at 88.7 s, which is under a minute.
`is_finished`, in the search, spares a slave that has been moved, but expects this one to have moved on. No run has shown that more reading would finish the key.

**Fix to try.** Start the minute of `move_on`, in [`trial.rs`](../../crates/lab/sim/src/search/trial.rs), once strays have been named.

**Test.** `the_seeds_of_open_bugs_fail_for_those_alone` expects the failure.
