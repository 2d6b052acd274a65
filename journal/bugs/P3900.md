# P3900: beside release 0.5.0, a call waited a second for a question that had no answer

**Found by** a model testing the fix of [K3660](K3660.md), in 2 of 2 runs. No release has it.

**How it showed.** A key was over by its destination's count, and its source ran 0.5.0 and still had it. `dec_keys` got `catching_up` for a second, and then the key.

**Cause.** The destination asked its source whether the key had expired, and 0.5.0 skips that message.

**Fix.** It asks on its own count only after `finalise`. So until then K3660 is not mended.

**Test.** `before_finalise_no_call_waits_for_such_a_question`, in `crates/lab/sim/tests/scripted/delivery/ages.rs`. Its second case shows the wait. The real processes were not run again.
