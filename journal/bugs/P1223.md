# P1223: one short pause has batches refused for ten seconds

**Known issue.** If a site's recorder is far, a stall of a fifth of a second limits its batches to about 128 keys for each round trip, for the next 10 s. Pairs that ask for batches at the same moment then get `overloaded`, although the line is clear.

**Found by** a model testing the fixes to stops and refusals.

**Promise.** Calls are served whenever supply exceeds demand (B7).

**How it showed.** Eight pairs at a site with no standby, 40 ms from all others, each took 128 keys on every second's tick. Their node was paused once, for 250 ms. On every tick of the next 9 s, four of the eight were refused, in 3 of 3 runs. With no pause none was, and release 0.3.0 lost only the paused tick.

**Cause.** The fix of [S420](S420.md). `Tenure::on_confirmed` (`crates/site/core/src/tenure.rs`) takes any one late confirmation for a full line, even if this node's own stall made it late. Timely ones do not end that.

**Fix to try.** Leave out a confirmation that was awaited through a stall of this node. Raise the limit with each one that comes in time.

**Test.** `bugs/cases/p1223_one_pause_refuses_batches.py`.
