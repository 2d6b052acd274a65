# W77: a key that its slave had been sent got no late memo

**Found by** a model testing the fix of [W69](W69.md). The standby was removed, and the node later lost its disk. A retry got a new key if the slave had been sent the first, and 400 if it had been sent part of a batch.

**Cause.** The pass that sends late memos skipped such keys, since their master had evidently had its reply. But a retry is promised the same keys until they are finished.

**Open.** A fix was tried. With it the script no longer showed the bug and the scripted tests passed, but the fault search did not finish in time.

**Fix to try.** Send a late memo for every unfinished key of a call, by deleting that exception. The pass then takes longer on a busy node.

**Test.** [w77_sent_key_gets_no_late_memo.py](../bugs/cases/w77_sent_key_gets_no_late_memo.py), expected to fail.
