# W77: a key that its slave had been sent got no late memo

**Found by** a model testing the fix of [W69](W69.md). The standby was removed, and the node later lost its disk. A retry got a new key if the slave had been sent the first, and 400 if it had been sent part of a batch.

**Cause.** The pass that sends late memos skipped such keys, since their master had evidently had its reply. But a retry is promised the same keys until they are finished.

**Fix.** The exception is gone: every unfinished key of a call gets its memo.

**Cost.** The pass also covers keys that were read under a token, so it takes longer on a busy node.

**Test.** `scripted/standbys/sent.rs`.
