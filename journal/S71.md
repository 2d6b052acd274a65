# S71: with the standby active, a busy pair within its node made every `remove-standby` fail

**Found by** a model testing the fix of [L66](L66.md). The slave read a key under a token every second, and each attempt was refused after 10 s.

**Cause.** The command's own hand-over starts a new run, in which no such key is finished for a minute. The refusal handed back, so the next attempt was the same.

**Open.** Leaving the first machine active, as for [S69](S69.md), was tried and did not make the script pass, even with a second attempt 50 s later.

**Fix to try.** Also allow the first key 70 s after the command's own hand-over.

**Test.** [s71_busy_pair_never_lets_an_active_standby_go.py](../bugs/cases/s71_busy_pair_never_lets_an_active_standby_go.py), expected to fail.
