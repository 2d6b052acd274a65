# P2438: on links that hold under 10 s of key, each call waits for a shipment of its own, and a busy network can miss rekeys

**Known issue.** It takes a new network, a blackout or a long shortage. With a head start of 10 s, Tidewater's first two seconds can miss. With 25 s they did not.

**Found by** a model [tracing misses on Tidewater](../decisions/direct-calls.md#the-misses). Two runs had missed 195 and 94 rekeys.

**Probable cause.** So as not to hoard, a stock takes key ahead only over links that hold 10 s of it. Before that every stock ships for each call, which fills the processors.

**A fix to try.** Stagger the first lots.

**Test.** `most_calls_over_young_links_would_find_their_keys_in_stock`, in `crates/lab/sim/tests/scripted/areas.rs`. It shows that cause. The misses need real processes on full cores.
