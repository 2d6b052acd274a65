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
