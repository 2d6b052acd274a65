# K2406: a key that had been read came again, marked

**No broken promise was found.** The run itself was not traced.

**Found by** a model [checking a record of clients](../reviews/features-and-protocol-for-0.5.0.md), once, with 16 machines on two cores.

**Tried.** In the simulator a slave read a key. From 0 to 3 s later his node was paused, cut off, killed or given a slow or hung disk, with a standby and without. He asked again at least 8 s after it had come back.

The key came again only if the node was killed within 0.3 s of running after the reading, and always marked. But a process that is paused in that time, and killed 5 s later, forgets a reading that is 5 s old.

So `docs/api.md`'s "a reading from its last 0.6 s" holds for the time in which a node runs. The judge allowed 1.5 s by the clock, which a starved process can exceed. That probably explains it.
