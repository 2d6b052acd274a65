# W531: an ID falls across a gateway, beside a second copy

**Known issue.** Across a gateway, a master with no `Idempotency-Key` can get a lower ID than before, if a second copy of one of its node's two machines has served it and the peer is slow. That is within the fault budget. No key is lost or used twice.

**Found by** a model in the last check of release 0.3.0, once.

**Cause.** A machine gives out a [ready key](../decisions/gateway.md#options) only if neither it nor its partner has given a higher ID. It asks the partner at that one's address, where the original answers for the time in which the copy served.

**Fix to try.** Name the run in each answer, and believe it only for as long as the view has named that run.

**Test.** `bugs/cases/w531_ready_key_and_a_second_copy.py`, which shows it by timing.
