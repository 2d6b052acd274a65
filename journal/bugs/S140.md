# S140: a first session was opened under a secret that was gone

**Found by** simulating Tidewater's start on 10 Mbit/s lines. It was never released.

**How it showed.** One pair of sites got `warming_up` for the rest of the run, and its source shipped key without end.

**Cause.** Three replacement shipments had pushed the first one's secret off the ring before its booking's answer came. The source opened the session under it all the same, and could seal nothing.

**Fix.** It opens ahead only under a secret that it holds.

**Test.** `tidewater_on_slow_lines_refuses_nobody_once_it_has_started` in `crates/lab/sim/tests/scenarios/lines.rs`.
