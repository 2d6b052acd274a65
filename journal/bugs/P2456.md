# P2456: a node whose recorder is far and slow refuses each call once

**Known issue.** It takes a round trip of 75 ms or more, which with the recorder's sync outlasts a call. The same call is served if it is made again within 3 s. A near witness or a standby avoids it.

**Found by** a model listing what release 0.5.0 left open, as the cost of [L1541](L1541.md)'s fix.

**Cause.** A reply waits until its audit entry is on the recorder's disk. Release 0.4.0 gave up that wait, and could lose the entry.

In the simulator, on a diamond, `enc_keys` takes exactly that round trip and sync: 140 ms at 80 and 60, and 180 at 120 and 60. At 140 and 60 each first try is refused at 190 ms, and the next is served in 140. So there is no wait to take out. The test's 150 and 60 come to 210 ms, and no order of steps can serve that in time once the call has come.

**What a fix needs.** An entry that is recorded before its call comes. [The decision](../decisions/copying-the-trail.md#a-far-recorder) has what was tried.

**Test.** `a_first_try_would_be_served_however_far_the_recorder`, in `crates/lab/sim/tests/scripted/trail.rs`.
