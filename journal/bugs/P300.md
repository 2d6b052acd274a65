# P300: a mainland pair's second lane went overseas

**Found by** simulating a continent of 500 nodes. 418 of 3,104 cold mainland rekeys were refused after waiting.

**Cause.** Prices know nothing of distance, and a crossing of the sea is one hop. A shipment waits for both lanes.

**Fix.** A backbone link reports that its round trip is 60 ms or more, and is then a last resort. If a first lane has taken both ways by land, the two are chosen together.

**Test.** `a_first_call_on_the_mainland_sends_no_lane_overseas` in `crates/lab/sim/tests/scripted/areas.rs`.
