# W55: an old disk brought back a finished key between two applications of one node

**Found by** a model testing the fixes of [L33](L33.md) and [W5](W5.md).

**How it showed.** A slave read such a key. Its node went back to a disk from before that, and served the key again, marked as a possible repeat.

**Cause.** The keepers knew that its shares were finished. But the node did not wait for them, and ended a key with its shares only if it had no record of the owner.

**Fix.** A key from a disk that may be old waits until each keeper has compared ledgers, as any other key waits for its other node. It ends if a share has ended, and is closed to other tokens if a share is.

**What no fix can remove.** A key that was issued with a standby in step, or at a node with no link, has no keeper to ask. If every disk that it was on goes back, nothing is left that has heard of the reading, and the key looks just like one that waits.
Erasing both would lose an acknowledged key, so both are served, marked as possible repeats. It is the same for any key whose two nodes go back together.

**Cost.** After an old disk, such keys get `catching_up` while a keeper is down.

**Tests.** `an_old_disk_does_not_bring_back_a_key_that_was_read` in `scripted/keepers.rs`, and `a_local_key_that_comes_back_with_both_…` in `standbys/exposed.rs`.
