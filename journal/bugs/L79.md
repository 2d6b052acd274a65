# L79: an old disk gave a retry keys that had been erased

**Found by** a model reading the code for retries. It came with [S54](S54.md)'s fix, and has been shown only in virtual time.

**How it showed.** A slow disk refused a call with a token, and its keys were given up and erased at both nodes 10 s later. The master's node then went back to a disk from between the two.
The retry got those keys, even if an earlier retry had had others, and the slave got 400.

**Cause.** A slave's call waits until an old disk's keys have been compared with the other node's, but a retry did not. And a key that the comparison finished was kept for stray retries for 3 s, as if it had been collected.

**Fix.** A retry waits for the same comparison, with the slave's node or the keepers. A key that this finishes is untied from its token at once, so the retry gets the later keys that memos name, or new ones.

**Cost.** While its disk may be old, a node answers such a retry with `catching_up` until that node or those keepers are back. The slave could not collect the keys sooner.
A stray retry for a key that was collected gets new keys then, as it does after any restart.

A rollback too short for the witnesses to notice was missed: see [L83](L83.md).

**Tests.** `scripted/keepers/given_up.rs`.
