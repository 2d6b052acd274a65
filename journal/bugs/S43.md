# S43: a stopping machine with a slow disk hung calls

**Found by** a model testing the fix of [S27](S27.md), which caused it.

**How it showed.** After SIGTERM, a call on a kept connection had no answer for as long as the last write took: 2 s with syncs of 400 ms, and for ever with a hung disk.

**Cause.** The engine waited for the disk on the runtime's only thread, with calls still queued for it.

**Fix.** It lets go of every caller first, who is then refused, and waits on another thread.

**Test.** `bugs/cases/s43_stopping_node_hangs_calls.py`
