# L430: a retry's second reply erased its key at the recovery node

**Found by** the fault search, in three seeds that lose a site among slow disks.

**How it showed.** A master's recovery node was also its slave's node. Its retry went to both machines there, and it read one reply. The slave was then told that the key is unknown.

**Cause.** A key is erased if its master's reply was not sent and the call had no token, since nobody can learn its ID. But a destination is told whose a key is without its token.

**Fix.** Only a key's source draws that conclusion. At any other node where its master lives, an unsent reply may be a retry's.

**Test.** `a_retrys_second_reply_that_is_not_sent_erases_no_key_at_the_recovery_node` in `crates/lab/sim/tests/scripted/recovery.rs`.
