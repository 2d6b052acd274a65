# L992: a void ends a slave's retry at a book that has not heard of the claim

**Closed.** A claim outranks a void that knew nothing of it. Claims travel with their rows, and a machine asks the other books for one before it answers 400.

**Found by** the [search of two gateways](../decisions/gateway-search.md), in 10 of 450 seeds. It was not staged on real processes.

**How it showed.** As [L971](L971.md), where the retry came to the node's other machine, or to a new home.

**Cause.** The fix for L971 told the other holders of a claim in the background. One that was cut off, or that the void reached first, dropped the row.

**Not covered.** If every machine that knows of the claim is down, a retry for a key that the peer has voided gets 400.

**Cost.** A round of errands before each 400. A machine that hangs makes that a 503.

**Test.** `a_void_ends_no_retry_at_a_machine_that_missed_the_claim`, in `crates/site/gateway/src/search/repeats.rs`.
