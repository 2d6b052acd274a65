# W560: a deposed run's unconfirmed keys are replayed, and IDs fall

**Known issue.** If a copy of a machine serves while the original is cut off, and then stops, calls with an `Idempotency-Key` that were waiting at the original can get IDs below the copy's. That is within the fault budget.

**Found by** the last check's fault search: `keybraid search --seed 5497643140049`. The search reports no other violation there.

**Cause.**

1. The original wakes with six calls waiting. It takes ready keys for them, and stores each under its token.
2. Its recorder confirms none, so no reply leaves. The run learns of the copy's view, and stops.
3. The same process starts a new run from its disk, is admitted, and is given the unanswered calls again.
4. Each token is known by now, so the call is answered as a retry, with a key from the old lease.

**Fix to try.** A run that stops ends the tokens of its replies that were never confirmed, unless a standby may have them.

**Test.** `ids_would_rise_at_a_machine_that_wakes_after_its_copy_has_served` in `crates/lab/sim/tests/search.rs`.
