# S200: the small example did not come back from a blackout with one relay missing

**Found by** a model testing the promises, on real processes.

**How it showed.** All four nodes of `examples/small.toml` were killed, and all but `north` started. `west` answered `catching_up` for as long as `north` stayed down. Release 0.2.0 served again in 1.4 s.

**Cause.** `north` was its [recorder](../decisions/recorders.md), which a restarted run must seal. The choice avoided a pair's other end before it avoided a neighbour, and never changed while the recorder answered.

**Fix.** It avoids a neighbour first, and leaves one as soon as another near witness answers. So `west` and `east` record for each other, and their pair needs no third node to start. A keeper with no calls has no recorder.
In a larger network a node still waits for its own recorder, whichever that is.

**Test.** `two_sites_come_back_from_a_blackout_without_either_relay` in `crates/lab/sim/tests/scripted/recorders.rs`.
