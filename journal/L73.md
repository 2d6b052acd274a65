# L73: a key that was asked for as the standby failed had one copy

**Found by** a model testing the core on real processes. **Partly fixed.**

**How it showed.** A standby stalled, and a master at once got a key for a slave at its own node. The active machine then lost its disk, and the slave got 400. A retry for a slave elsewhere got other keys likewise.

**Cause.** With a standby in step a call needs no [shares or memo](L33.md). Its commit then ended with one disk, once the machine had won the vote, and the reply left.

**Fix.** The node remembers such calls until their commits have ended. If it becomes alone first, a local call's keys are erased unseen and it starts again, with shares ([W75](W75.md) came of that). Any other keeps its keys, and it and its retries wait for a memo.

**Cost.** Those calls take the round trips of a lone machine after the vote, within the same 200 ms. An erased key has `issued` and `expired` entries.

**Open.** A run can end with such a commit on one disk only: the standby's before a takeover, or its own before a restart. The next run cannot tell that key from an acknowledged one, so it gives it to a retry under the token.
If that disk is then lost before the other has caught up, a local key is gone. Any other gets its memo [a second later](W69.md).

**Tried, and not yet in the code.** No disk shows whether its last commit reached the other, but a later commit would. So a local call with a token takes two. The first stores its keys with a memo, and they are issued only when that is on both disks.
A lone machine that has only the memo knows that no reply has carried them, and gives the retry new keys with shares. If its disk may be old, it answers `catching_up`. That costs such calls a second sync, and changes no format.

With it this case holds, and the scripted tests and every range of the search pass. But [S60](S60.md)'s open seed then shows its backlog as `cannot collect`, so its mark must change and be reviewed, for which there was no time.

**Options that lost.**

- Refusing every such retry until the key has a second copy needs no second commit. But after each takeover it refuses acknowledged keys too, for as long as the partner is down.
- Giving shares to a key that exists would cover keys from before the upgrade. It shows relays part of a key that was issued as seen by none, as [L66](L66.md) says, and needs a new record and message.

**Tests.** `scripted/standbys/exposed.rs`, in which `a_local_key_that_only_the_standby_stored_…` is expected to fail.

The unfinished fix is [L73.patch](L73.patch), against `4ebae2cf`.
