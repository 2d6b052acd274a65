# P1223: one short pause has batches refused for ten seconds

**Found by** a model testing the fixes to stops and refusals.

**Promise.** Calls are served whenever supply exceeds demand (B7).

**How it showed.** Eight pairs at a site with no standby, 40 ms from all others, each took 128 keys on every second's tick. Their node was paused once, for 250 ms. On every tick of the next 9 s, four of the eight were refused, in 3 of 3 runs. With no pause none was, and release 0.3.0 lost only the paused tick.

**Cause.** The fix of [S420](S420.md). `Tenure::on_confirmed` (`crates/site/core/src/tenure.rs`) takes any one late confirmation for a full line, even if this node's own stall made it late. Timely ones do not end that.

**Fix.** It takes a second late confirmation, asked for within 2 s after the first had come. No one stall can hold up both, whether of the node, its recorder or the line.

**Cost.** A line that really is full is found one late confirmation later. Two stalls within 2 s still pass for one.

**Test.** `one_pause_is_not_taken_for_a_full_line` in `crates/lab/sim/tests/scripted/bad_lines.rs`.
