# W54: an order that was put back was charged twice against its cap

**Found by** a model reading the quota's code, as a lead.

**How it showed.** Two calls of a pair near its quota waited for keys together. The second was refused as `rate_limit`, within its master's cap.

**Cause.** An order whose room another has taken is considered afresh, and that counted it again.

**Fix.** An order that is put back has paid, and no longer carries its cap.

**Cost.** None.

**Test.** `an_order_that_waits_for_a_recount_is_charged_once_against_its_cap` in `crates/lab/sim/tests/scripted/delivery/quota.rs`.
