# L89: an original that was cut off ends keys that its copy gave to a retry

**Found by** the fault search, in seed 5497558141227. It has been shown only in virtual time.

**How it showed.** The call's keys were stored, and the machine was then copied, paused and cut off. It woke past the call's deadline, and ended the keys as ones that no master had. The copy gave them to the retry, and stopped.
The original then compared ledgers, the slave's node erased the keys, and the slave got 400.

**Cause.** As in [L88](L88.md), the destination trusts the listing of a process that had been replaced. Here the keys are the original's own, so no bound on its highest key helps.

**Fix.** A key that was taken for a call with a token ends only once the witnesses have noted a later commit, as one that was issued already did. If they tell of a rival or an old disk instead, neither kind ends before it expires.

**Test.** `a_key_that_a_copy_gave_to_a_retry_outlives_the_return_of_the_original` in `crates/lab/sim/tests/scripted/found.rs`.
