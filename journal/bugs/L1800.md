# L1800: a standby lacks the audit entries of a commit that outlasts its session

**Found by** a model fixing [W1721](W1721.md).

**Promise broken.** The record of who got a key outlives one lost disk (`docs/storage.md#the-audit-trail`).

**Cause.** A lost message ends a standby's session. The next begins with a copy of the records, and the commits under way counted as stored once that was. But a copy has no audit entries, so a reply left with its entry on one disk. Only a later refill would copy it.

**Fix.** The active machine keeps each commit's entries until it ends. A new session begins with those that the standby's position does not cover (`Active::repeat_commits`).

**Test.** `a_standby_has_the_entries_of_a_commit_that_outlasts_its_session` in `crates/lab/sim/tests/scripted/trail.rs`.
