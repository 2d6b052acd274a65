# P2438: on links that hold under 10 s of key, each call waits for a shipment of its own, and a busy network can miss rekeys

**Known issue.** It takes a new network, a blackout or a long shortage. With a head start of 10 s, Tidewater's first two seconds can miss. With 25 s they did not.

**Found by** a model [tracing misses on Tidewater](../decisions/direct-calls.md#the-misses). Two runs had missed 195 and 94 rekeys.

**Probable cause.** So as not to hoard, a stock takes key ahead only over links that hold 10 s of it. Before that every stock ships for each call, which fills the processors.

**What was tried.** Letting expected pairs take several keys over links that hold 6 s, in place of 10, left the test failing. So its far pairs are held back by another rule, probably `idle_spare_s`, and the test does not show quite what Tidewater meets.
The simulator cannot show that either, since its applications make no `status` calls. Its first two seconds have the same waits after head starts of 10, 13 and 25 s. Staggering the first lots must be judged on real processes with quiet cores, and was not tried.

**Test.** `most_calls_over_young_links_would_find_their_keys_in_stock`, in `crates/lab/sim/tests/scripted/areas.rs`. It shows calls that each wait for a shipment. The misses need real processes on full cores.
