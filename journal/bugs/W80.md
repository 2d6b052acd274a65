# W80: a retry got new keys before its slave's former home had time to answer

**Found by** a model testing the fix of [W78](W78.md). It is another case of [W62](W62.md).

**How it showed.** A master loses a reply, its slave moves, and its node loses its disk. The former home has the memo, is in reach all along, and takes 20 ms over a sync. The retry gets other keys in two cases, in 4 of 4 runs:

- Another pair whose slave is at the new home has made a call with a token over a second before.
- The node has been started a second time, so that its witnesses know its disk.

That lasts until the node connects to the former home by itself, which takes 0.1 s for each node before it in the map.

**Cause.** The wait was kept by the slave's present home, but the holders depend on the slave. So a call that asked no former home used it up, and the retry was the first to ask.
And only the run that found the disk to be old waited at all. In both cases the question raced the new call's memo. A second run did not believe a shielded pair's former home either.

**Fix.** Each holder has its own second for each home, from the first call that asks it and could have had keys. That the disk was lost is now stored, with the new stamp,
until a run has lasted for a key lifetime and 10 minutes. Until then every run treats retries as the first did, also in [L73](L73.md)'s case.

**Option that lost.** Waiting in every run needs no record. But after any takeover, one dead neighbour would then refuse a second of calls.

**Cost.** One new kind of record. For that long after a lost disk, each restart or takeover repeats the wait of up to 1 s for a silent holder.
A lone machine also refuses the retry of a local key that has only its memo, until its partner is in step or the key expires. That took in keys made after the loss, until [S75](S75.md) was fixed.

**Tests.** The last three in `scripted/keepers/unheard.rs`.
