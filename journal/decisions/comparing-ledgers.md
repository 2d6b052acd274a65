# Comparing ledgers by what differs

**Problem.** Each session began with both ends listing every unfinished key, at 17 bytes each and about 100 with tokens, in one turn. That stopped heartbeats ([S80](../bugs/S80.md)), and no key was bound until it ended.
A million keys would take 14 to 80 s at 10 Mbit/s, although the two ledgers mostly differ in a handful.

| Option | Outcome |
|---|---|
| Runs of serials | Not built. Tokens and memos do not compress, and are most of the bytes. |
| A numbered log of changes, resumed from the last acknowledgement | Not built. It must be stored, and an old disk needs a full comparison anyway. |
| A hash tree that is always up to date | Not built. Every rekey would pay for several hashes, to save work that is done once a session. |
| **Sums of digests, taken after the session opens** | Kept. One pass over the keys, in steps, and 24 bytes a key until both ends are done. |

The sums need no upkeep. Both are taken after the session opened, so if they agree, all that either end knew before then is shared. The session itself reports the rest.

**Newer keys go first.** An end's highest ID says that every lower one which it lacks is finished. So it must have entered all that it is behind on, in order, before a new key raises that.
After a takeover those are a few keys. After a lost disk they are all of them, at about 7 bytes each without tokens, and new keys do wait.

**A run that starts from a disk waits for the whole comparison.** Its disk may be a few seconds old unnoticed, and only the other end's memos then show that a call is a retry. A run that has compared before does not wait, and nor do [its heirs](../bugs/L95.md).

**What failed.** With the comparison out of the way, a takeover on a line of 2 Mbit/s still missed 4 rekeys. A machine that is left alone sends a memo for every key under a token. Those now go 128 at a time.

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/protocol.md#comparing-ledgers) leaves out.

| This node | The other | So |
|---|---|---|
| Holds the key | Has finished it | Erase it |
| Holds the key | Has lost it, or never had it | Ship it again, in its own class and at any price, then send `Restore`. One that its slave has been sent, and has not asked for again, gives way: the newest 16 kB take turns as normal traffic, and the rest go as bulk. One that its slave is asking for goes first. A two-path key waits for two paths, unless its slave is asking and its pair allows one. |
| Lacks the key | Holds it | Wait for it, and answer `catching_up`. Ask again if its `Restore` cannot be read. |
| Lacks the key | Lacks it too | It went with both disks |

A node's word that it lacks a key counts only once it has finished a commit since, which a machine that has been [replaced](../../docs/takeover.md) cannot do.
For a slave that has moved, only the key's source can say that it is gone, once it has compared ledgers with each former home.
A key that its new home has fetched ends with the first of its holders' copies. The source names to that home the keys that were read elsewhere under an `Idempotency-Key`, since only it can see the slave [move on](../../docs/api.md#lost-replies).
Its new home asks every holder for the key, and takes the first copy. A holder that has only one path waits for the new home's leave, after which any copy is marked as single-path. So is one for which some holder stays silent for 100 ms, unless its pair refuses one path.
It stores that, whether it has sent the key and whether that was read, and tells each holder until that has stored it too, even once the slave has moved on.
Each holder ships 2 kB of such keys at any price and then 33 bytes a second. The rest wait for what their class may take, unless they are critical.

Keys that were bound and never issued are renumbered and kept, if the source has not stopped or has handed over. After a crash it treats them all as issued, but for a [far stock's](../../docs/protocol.md#far-stocks): a stored mark of how far it had got could be old, and issue a key twice.
