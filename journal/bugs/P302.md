# P302: after a takeover, a stock's only key waited for another

**Found by** simulating a continent of 500 nodes. New pairs at the hub got `warming_up` for 9 s after its machine died.

**Cause.** A far stock renumbered only half of its carried keys at a time, so one that had a single key first shipped a second. On dry trunks none came, and a pair with no stored last ID could not take the first.

**Fix.** An only key is renumbered at once if a call is waiting, or if two round trips fit in 130 ms.

**Test.** `a_new_pair_gets_the_only_key_that_a_takeover_has_carried_over` in `crates/lab/sim/tests/scripted/areas.rs`.
