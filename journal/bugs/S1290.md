# S1290: exports stay with a peer's evacuated gateway

**Known issue.** If a peer evacuates its gateway to another that is in our `urls`, and leaves the first running, every `enc_keys` for its applications gets `peer_unreachable` until the first stops.

**Found by** a model testing the third fixes to gateways.

**Promise broken.** Applications get keys [across a gateway](../../docs/gateways.md), whose `urls` are the peer's machines.

**Trigger.** The peer's `east` and `north` are both set up as gateways. It runs `evacuate east --to north`. No key crosses in 20 s. If it stops `east`, they do.

**Cause.** The evacuated gateway answers `ext_keys` with 401 (`route_for`, in `crates/site/gateway/src/serve.rs`). `send` (`export.rs`) takes that as final, and only silence changes the preferred machine (`peer.rs`).

**Fix to try.** Answer 503 for the peer's own pair that has moved, as a void is answered. For a peer that runs 0.3.0, have `send` give up only once each URL has refused. Read, not run: `ask_to_void` stops at the first 401 too.

**Test.** `bugs/cases/s1290_exports_stay_with_an_evacuated_gateway.py`.
