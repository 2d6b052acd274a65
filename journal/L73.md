# L73: a key that was asked for as the standby failed had one copy

**Found by** a model testing the core on real processes. **Partly fixed.**

**How it showed.** A standby stalled, and a master at once got a key for a slave at its own node. The active machine then lost its disk, and the slave got 400. A retry for a slave elsewhere got other keys likewise.

**Cause.** With a standby in step a call needs no [shares or memo](L33.md). Its commit then ended with one disk, once the machine had won the vote, and the reply left.

**Fix.** The node remembers such calls until their commits have ended. If it becomes alone first, a local call's keys are erased unseen and it starts again, with shares. Any other keeps its keys, and it and its retries wait for a memo.

**Cost.** Those calls take the round trips of a lone machine after the vote, within the same 200 ms. An erased key has `issued` and `expired` entries.

**Open.** A run can end with such a commit on one disk only: the standby's before a takeover, or its own before a restart. The next run cannot tell that key from an acknowledged one, so it gives it to a retry under the token.
If that disk is then lost before the other has caught up, a local key is gone. Any other gets its memo [a second later](W69.md).

**Fix to try.** Give shares to a key that exists, by storing with the keepers its XOR with two new ones. That would also cover keys from before the upgrade. It needs a new record and message, and a second kind of order.

**Tests.** `scripted/standbys/exposed.rs`, in which `a_local_key_that_only_the_standby_stored_…` is expected to fail.
