# L73: a key that was asked for as the standby failed had one copy

**Found by** a model testing the core on real processes.

**How it showed.** A standby stalled, and a master at once got a key for a slave at its own node. The active machine then lost its disk, and the slave got 400. A retry for a slave elsewhere got other keys likewise.
A run could also end with such a key on one disk only, and the next run gave it to a retry under the token.

**Cause.** With a standby in step a call needs no [shares or memo](L33.md). Its commit then ended with one disk, once the machine had won the vote, and the reply left.
And no disk showed whether its last commit had reached the other, so the next run could not tell such a key from an acknowledged one.

**Fix.** The node remembers such calls until their commits have ended. If it becomes alone first, a local call's keys are erased unseen and it starts again, with shares ([W75](W75.md) came of that). Any other keeps its keys, and it and its retries wait for a memo.

A local call with a token now takes two commits. The first stores its keys with a memo, and they are issued only when that is on both disks. So a disk that has them as issued proves that both had them.
If a lone machine has only the memo, no reply has carried them, and the retry gets new keys with shares. If its disk may be old it cannot know that, and answers `catching_up` until its partner is in step or the keys expire.

**Options that lost.**

- Refusing every such retry until the key has a second copy needs no second commit. But after each takeover it refuses acknowledged keys too, for as long as the partner is down.
- Giving shares to a key that exists would cover keys from before the upgrade. It shows relays part of a key that was issued as seen by none, as [L66](L66.md) says, and needs a new record and message.

**Cost.** A second sync at both machines for a local call with a token, which the pair's later calls wait behind, and which slow disks [cannot fit in](P45.md). A call whose standby fails takes the round trips of a lone machine after the vote, within the same 200 ms.
A key that is erased after its second commit began has `issued` and `expired` entries. No format changed. In [S60](S60.md)'s open seed, a critical slave now waits 36 s for its last keys, past the search's limit. A second model reviewed that change of the seed's mark.

**What is left.** A key for a slave elsewhere is on two disks, but its token gets its memo [a second after](W69.md) a takeover. A key from before the upgrade was stored in one commit.

**Tests.** `scripted/standbys/exposed.rs`.
