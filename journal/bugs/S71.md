# S71: with the standby active, a busy pair within its node made every `remove-standby` fail

**Found by** a model testing the fix of [L66](L66.md). The slave read a key under a token every second, and each attempt was refused after 10 s.

**Cause.** The command's own hand-over starts a new run, in which no such key is finished for a minute. The refusal handed back, so the next attempt was the same.

**Fix.** After its own hand-over, the removal also waits for as long as the node delivers keys, up to its usual 2 minutes. An idle node is still refused after 10 s.

**What failed.** Only leaving the first machine active, as for [S69](S69.md).

**Cost.** Such a removal takes a minute. If the node is busy and one key is never collected, it takes 2 minutes to be refused, and the site has no cover meanwhile.

**Test.** `an_active_standby_leaves_once_a_busy_pair_has_moved_on` in `processes/busy_pair.rs`. It replaces a script that also waited 66 s before the removal, which the hand-over undoes.
