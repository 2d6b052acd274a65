# S1290: exports stay with a peer's evacuated gateway

**How it showed.** If a peer evacuates its gateway to another that is in our `urls`, and leaves the first running, every `enc_keys` for its applications gets `peer_unreachable` until the first stops.

**Found by** a model testing the third fixes to gateways.

**Promise broken.** Applications get keys [across a gateway](../../docs/gateways.md), whose `urls` are the peer's machines.

**Trigger.** The peer's `east` and `north` are both set up as gateways. It runs `evacuate east --to north`. No key crosses in 20 s. If it stops `east`, they do.

**Cause.** The evacuated gateway answers `ext_keys` with 401 (`route_for`, in `crates/site/gateway/src/serve.rs`). `send` (`export.rs`) takes that as final, and only silence changes the preferred machine (`peer.rs`).

**Fix.** `route_for` answers 503 to every call about the peer's own pair that has moved, so the sender tries its next URL. An evacuated gateway that runs 0.3.0 must still be stopped.

**Not chosen.** Trying every URL after a 401: one silent machine would then turn each refused key into an owed void.

**Cost.** The first export after the move makes one more call. That was not timed.

**Test.** `bugs/cases/s1290_exports_stay_with_an_evacuated_gateway.py`.
