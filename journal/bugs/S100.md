# S100: a drained holder cannot retire for an hour after a busy node restarts

**Known issue.** After a node restarts, its masks' holder cannot retire for `key_lifetime_s` and 10 minutes, for as long as that node has unfinished keys between its own applications. Draining the holder does not help.

**Found by** a model [testing the fix](../reviews/hybrid-keys.md) of [L100](L100.md).

**How it shows.** West restarted with no key waiting, and east was drained. West's pair then rekeyed five times a second, and `retire-node east` was refused, although no key had a mask from there. Release 0.2.0 retired it. The length of the wait is read from the code.

**Cause.** An earlier run's masks stay for a key's whole lifetime. The check counts every share of their node, whichever mask that names.

**Fix to try.** Have keepers report the masks that their shares name.

**Test.** `bugs/cases/s100_drained_holder_cannot_retire.py`.
