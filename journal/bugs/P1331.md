# P1331: a site with a far recorder refuses each new token for a key within the site once

**Known issue.** If a site with no standby has a round trip of 100 ms to its recorder, `enc_keys` with a new `Idempotency-Key` for a slave at the same site is refused as `overloaded`. A retry with the same token is served.

**Found by** a model testing the fixes to stops and refusals.

**Cause.** Since the fix of [W560](W560.md), a new token waited for the recorder's confirmation and then for its sync. Two round trips exceed the call's 190 ms.

**Fixed** for a slave at another site, by [the commit order](../decisions/commit-order.md), once the network is finalised. A batch still waits for the confirmation if the recorder is 75 ms away or more, so that it cannot fill the line.

**What is left.** A key within the site leaves its token with its keepers too, and no successor seals those.

**Traced** in the simulator, on a diamond with quick disks. The wait is exactly two round trips, and only for a token within the site.

| `enc_keys`, ms, at a round trip of | 40 | 80 | 100 |
|---|---|---|---|
| Within the site, with a token | 81 | 161 | Refused at 190 |
| Within the site, with none | 40 | 81 | 101 |
| To another site, with a token | 40 | 81 | 101 |

**What a fix needs.** The first trip is `Step::Take` in `commit_order.rs`. Dropping it is the planted break `TakeUnconfirmed`, with which the model's IDs fall. So the token must be left out of the first deposit and follow it, which is a new message to keepers and a new case for the model. That was not built.

**Tests.** `a_new_token_waits_for_one_sync_and_one_round_trip` and `a_new_token_would_be_served_at_once_however_far_its_slave` in `crates/lab/sim/tests/scripted/mid_call/order.rs`.
