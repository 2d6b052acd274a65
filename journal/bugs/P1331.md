# P1331: a site with a far recorder refuses each new token for a key within the site once

**Known issue.** If a site with no standby has a round trip of 100 ms to its recorder, `enc_keys` with a new `Idempotency-Key` for a slave at the same site is refused as `overloaded`. A retry with the same token is served.

**Found by** a model testing the fixes to stops and refusals.

**Cause.** Since the fix of [W560](W560.md), a new token waited for the recorder's confirmation and then for its sync. Two round trips exceed the call's 190 ms.

**Fixed** for a slave at another site, by [the commit order](../decisions/commit-order.md), once the network is finalised. A batch still waits for the confirmation if the recorder is 75 ms away or more, so that it cannot fill the line.

**What is left.** A key within the site leaves its token with its keepers too, and no successor seals those.

**Fix to try.** Leave the token out of the first deposit, as the site's own commit does.

**Tests.** `a_new_token_waits_for_one_sync_and_one_round_trip` and `a_new_token_would_be_served_at_once_however_far_its_slave` in `crates/lab/sim/tests/scripted/mid_call/order.rs`.
