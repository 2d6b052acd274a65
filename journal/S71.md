# S71: with the standby active, a busy pair within its node made every `remove-standby` fail

**Found by** a model testing the fix of [L66](L66.md). The slave read a key under a token every second, and each attempt was refused after 10 s.

**Cause.** The command's own hand-over starts a new run, in which no such key is finished for a minute. The refusal handed back, so the next attempt was the same.

**Fix and test.** Those of [S69](S69.md): the first machine stays active.

**What is left.** Attempts in the first minute are still refused, and say to run the command again.
