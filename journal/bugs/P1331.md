# P1331: a site with a far recorder refuses each new token once

**Known issue.** If a site with no standby has a round trip of 100 ms to its recorder, every `enc_keys` with a new `Idempotency-Key` is refused as `overloaded`, even when it is idle. A retry with the same token is served.

**Found by** a model testing the fixes to stops and refusals.

**Promise.** Calls are served whenever supply exceeds demand (B7). The README excepts far witnesses, but release 0.3.0 served these calls, and [`overloaded`](../../docs/api.md#errors) names no such cause.

**Trigger.** Every line has a round trip of 100 ms, and nothing fails. Eight of eight first tries are refused, whether the slave is at another site or the same one. With no token, all are served.

**Cause.** Since the fix of [W560](W560.md), a new token waits for the recorder's confirmation and then for its sync. Two round trips exceed the call's 190 ms. That page gives this as the fix's cost, but the manual does not.

**Fix to try.** Give such a call a deadline that allows for both trips, since its refusal and retry take longer still. Otherwise refuse it as `warming_up`, and state the limit in the manual.

**Test.** `bugs/cases/p1331_far_site_refuses_every_new_token.py`.
