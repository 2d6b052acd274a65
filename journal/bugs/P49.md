# P49: a call's deadline started again after the queue

**Found by** a model reviewing the design, from reading. It was not shown on real processes.

**Cause.** The daemon told the core nothing of a call's time in the HTTP line or in the engine's queue. So a critical call could spend about 155 ms there and 190 ms more in the core.

**Fix.** Each request carries `queued`, which the engine measures from when the call joined the line. The node and the machine both count their deadlines from there. A master's call that has queued for 170 ms takes no key.

**Left as it was.** A slave's key is spent already, so its call always has 40 ms for its commit. One that has queued for over 160 ms can therefore be answered after 200.

**Test.** `time_in_the_queue_counts_against_the_deadline` in `crates/lab/sim/tests/scripted/waits.rs`.
