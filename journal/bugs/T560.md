# T560: the simulator does not tell a node how long a call has queued

**Known issue.** The fault search can report a refusal as late when a call has queued behind a long turn. A real node takes that time off the call's deadline, and the simulator does not.

**Found by** the fault search: `keybraid search --seed 8796154032450`.

**Cause.** A restarted node's first turn lasts 16 ms, and a call waits for 12 of them. The daemon would put that in the request's `queued`. The simulator leaves it at 0, so the refusal comes after 204 ms and not 192.

**Fix to try.** Set `queued` where `lend`, in `crates/lab/sim/src/world/host.rs`, puts a call in the backlog. With that the seed passes. It moves the timing of every seed with long turns, so it was not done during the last check.

**Test.** `a_call_that_queues_behind_a_long_turn_…` in `crates/lab/sim/tests/search.rs`.
