# W34: a retry got IDs below those of a takeover

**Found by** the fault search's seeds for roles, in one of 4,000.

**How it showed.** An active machine slept through a takeover, and its partner was then restored. A call with an `Idempotency-Key` had waited at the sleeper. It was answered with IDs below those that the partner had issued.

**Cause.** A machine asks its node for keys only while it has heard its follower lately. It woke to a confirmation from before the pause, and took that for news. The keys that it then stored for a retry outlived the incarnation.

**Fix.** After a stall that is long enough for a takeover, only the answer to a later message counts as hearing the follower. Nor does an offer to follow.

**Cost.** One round trip between the machines after such a stall.

**Test.** `one_voice::a_confirmation_that_waited_through_a_pause_does_not_let_the_machine_store_keys_for_a_retry`.
