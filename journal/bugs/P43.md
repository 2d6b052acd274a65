# P43: stopping every machine for an upgrade discarded reserves

**Found by** a model testing the operator's tools. The changelog said to stop every machine with SIGTERM, and that nothing stored is lost.

**How it showed.** No disk was a copy, and plain `thaw` exited with 0, but some links had no reserve at all. No acknowledged key was lost.

- Every machine got SIGTERM at once. Relays whose witnesses were mostly sites with standbys lost the reserves that they led, in 6 of 16 stops.
- From `9f647e8` or `7c3bf81`, a site's active machine was stopped half a second before its standby. The site lost the reserves that it led, in 8 of 10 upgrades.

**Cause.** In the first, each site handed over to a standby that was stopping too, and took the role back as a new run. To a relay in its last 100 ms, most of its witnesses had [restarted together](K11.md).
In the second, from reading, the earlier release exits without following its successor, so the two disks have different incarnations, and the later starts [in doubt](K12.md).

**Fix.** A run that is stopping, and has lost its quorum, does not start afresh. It takes no further stamp or lease, and its next run freezes the reserves as after any restart.

**Why it is safe.** Those witnesses' answers then change nothing, as if they had been lost. A grant needs a stamp that a quorum has first-hand, so no further reserve is spent. The disk is left as a crash just before would have left it.

**Open.** The second case is not fixed in code, since such a disk looks like one whose partner went on. The upgrade steps stop each standby first, which avoids it. A relay that is told to stop only after its witnesses have restarted still discards.

**Cost.** None.

**Test.** `reserves_survive_every_machine_being_asked_to_stop_at_once` in `crates/lab/sim/tests/scripted/frozen.rs`. The relay's open case is `they_survive_the_relays_being_asked_a_moment_later` in the same file.

**Closed by [views](../../docs/takeover.md#views).** A witness's run no longer ends with its node's, so a handover there is no restart.
