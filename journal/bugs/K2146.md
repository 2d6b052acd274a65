# K2146: after a lost disk, read keys beyond a stock's newest 2,048 stayed stored until they expired

If a slave's node lost its disk while a stock had over 2,048 keys, the older ones that were read under an `Idempotency-Key` stayed on both disks for their lifetime. No answer was wrong.

**Found by** the fault search, in seeds 5499158138882 and 40683530227714, which draw the same faults. The first fails at `9f06c6ed` too.

**Cause.** A destination that has lost keys is told whose the newest `OWNERS_TOLD_AGAIN` are. The rest came back as read, with no owner, so no later reading of their pair finished them.

**Fix.** Either end that has entered a read key and lacks its owner keeps asking the other, for 2,048 keys a second. A source already did. The message is the same `Whose`, so no format changes. It is sent only once the network is finalised, and a key that is noted before then is asked about afterwards.

Two more gaps in the same rule were found by reading:

- An owner that came for a read key in a page was stored, but the key did not join its pair's read keys until a restart. This has no test of its own.
- A key that joined them late was covered by the pair's stored marks. After a restart it took the others' seconds, and could go before its own minute. Its test was not run without the fix in its final form.

**What lost.** Naming the owner with each key that is sent again. Read keys go as bulk, so a thin link may never send them, and the source would keep them. A destination that asks can finish them unsent.
Telling all owners at a pace from the source also lost: the next session's sums do not show that a read key lacks its owner, so a broken session would leave the rest.

**Tests.** `crates/lab/sim/tests/scripted/many_read_keys.rs`, and the first seed in `crates/lab/sim/tests/search.rs`.
