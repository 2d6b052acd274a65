# S2417: one short stall of the standby, and then a kill, stops the site

**Known issue.** No fix has landed.

**Found by** a model testing failover.

**Promise.** DSK27. **Takes** one fault on a host that stalls.

**Steps.** Stop the standby for 100 ms while a pair rekeys. Kill the active machine within the stall, or 15 ms after it. Expected: the standby takes over. Got: `catching_up` until the dead machine is started again. Every key and retry was then right.

**How often.** Both functions showed it in 3 of 3 runs, and the controls held. In a drill, 8 of 8 kills within 100 ms of a stall's end stopped the site. In the simulator, 79 of 80 did.

**Cause, traced.** `Active::review_partner` in `crates/site/core/src/machine/roles/active.rs` ends the session after 48 ms of silence, and proposes a view without the standby. That has two effects:

- On waking, the standby needs a whole copy, although it lacks a few commits.
- Until a view names it again, `Waiting::title` gives it no title.

**Fix.** Keep the session through the silence (`4-keep-the-session.patch`). Name the standby as the view's heir, which may take over once it has sealed the recorder (`5-heir.patch`). Stops in the simulator fell to 38 of 80 with the first, and to none with both. `failover-study.md` has the rules and the traps.

P51's costly copy is the same mistake.

**Test.** `bugs/cases/s2417_stall_and_then_a_kill.py`.
