# W560: a deposed run's unconfirmed keys are replayed, and IDs fall

**Found by** the last check's fault search: `keybraid search --seed 5497643140049`. The search reports no other violation there.

**Cause.**

1. The original wakes with six calls waiting. It takes ready keys for them, and stores each under its token.
2. Its recorder confirms none, so no reply leaves. The run learns of the copy's view, and stops.
3. The same process starts a new run from its disk, is admitted, and is given the unanswered calls again.
4. Each token is known by now, so the call is answered as a retry, with a key from the old lease.

**Fix.** A call with a new token takes keys only once the recorder has confirmed the run since the call came. Ending the tokens of unconfirmed replies was turned down, since it trusts one run's word that nobody has had the keys ([L600](L600.md)).

**Cost.** At a site with a recorder, such a call takes one more round trip to that. Past about 90 ms, the first attempt is refused and its retry gets the keys.

**Test.** `a_run_that_has_been_replaced_ties_no_key_to_a_token` in `crates/lab/sim/tests/scripted/mid_call.rs`, which also fails with the fix taken out. The seed is in `search.rs`.
`one_second_copy_makes_no_id_fall_under_a_token` tries 64 cases: with a standby, a recovery node or both, for keys out of the site and within it. No ID falls in any, and one does with the fix taken out.
