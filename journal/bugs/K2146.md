# K2146: after a lost disk, read keys beyond a stock's newest 2,048 stay stored until they expire

**Known issue.** If a slave's node loses its disk while a stock has over 2,048 keys, the older ones that were read under an `Idempotency-Key` stay on both disks for their lifetime. No answer is wrong.

**Found by** the fault search, in seeds 5499158138882 and 40683530227714, which draw the same faults. The first fails at `9f06c6ed` too.

**Cause.** A destination that has lost keys is told whose the newest `OWNERS_TOLD_AGAIN` are. The rest come back as read, with no owner, so no later reading of their pair finishes them.

**Fix to try.** Name the owner with each key that is sent again, which paces itself.

**Test.** `crates/lab/sim/tests/scripted/many_read_keys.rs`.
