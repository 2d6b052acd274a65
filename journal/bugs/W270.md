# W270: an idle site with a standby said `catching_up` for any wait that ran out

**Found by** a model [testing distance](../reviews/distance-and-supply.md), as four such refusals with no fault. Those runs were not repeated, but this cause gives the same in virtual time.

**Cause.** A machine holds a call until it has lately heard its standby, which at an idle site takes a round trip. Any call that had been held was taken to have waited for a takeover, whether it then lacked key or its peer.

**Fix.** That is said only of a call that came before the run began, or was held for 20 ms.

**Test.** `a_call_that_a_slow_standby_held_for_a_moment_keeps_its_true_reason` in `crates/lab/sim/tests/scripted/distance.rs`.
