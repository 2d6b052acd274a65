# P250: key went by one path while its destination changed machines

**Found by** `an_isolation_that_spreads_costs_nothing_if_a_peer_goes_before_the_partner` in `crates/lab/sim/tests/scripted/standbys.rs`, which is its test.

**Cause.** The destination was silent on both lanes, so their relays declined later bookings. The source booked one lane on a third path, and launched it when the standby answered, although both others had come back too. The keys were marked.

**Fix.** When a destination that was silent on both lanes answers, the source gives up the one-lane shipments that have not left.
