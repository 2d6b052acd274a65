# S2417: one short stall of the standby, and then a kill, stops the site

**Found by** a model testing failover.

**Promise.** DSK27. **Takes** one fault on a host that stalls.

**Steps.** Stop the standby for 100 ms while a pair rekeys. Kill the active machine within the stall, or 15 ms after it. Expected: the standby takes over. Got: `catching_up` until the dead machine is started again. Every key and retry was then right.

**How often.** Both functions showed it in 3 of 3 runs, and the controls held. In a drill, 8 of 8 kills within 100 ms of a stall's end stopped the site. In the simulator, 79 of 80 did.

**Cause, traced.** `Active::review_partner` in `crates/site/core/src/machine/roles/active.rs` ends the session after 48 ms of silence, and proposes a view without the standby. That has two effects:

- On waking, the standby needs a whole copy, although it lacks a few commits.
- Until a view names it again, `Waiting::title` gives it no title.

**Fix.** It has two parts. A silent standby that had caught up keeps its session for a second. It wakes to a few commits, and a view names it again at once. With 12,800 keys and lines of 2 ms, it now survives a kill 5 ms after its stall. Before, it survived none in the 100 ms that were tried. On real processes, the first script's kill 15 ms after the stall held in 2 of 2 runs, and its kill during the stall in none.

Three things had relied on the session's end:

- A machine that is deaf must stop beating until it has won its view, or its partner could not take over.
- Keys that the standby was handing to slaves must be free for their retries at once. `Fence::on_partner_silent` sees to that.
- A gateway's register waits for a partner for as long as that has a session. So a gateway and its neighbours still end theirs after 48 ms.

And the view without the standby names it as [heir](../decisions/stalls-and-silence.md#the-heir), so it can take over from a machine that died meanwhile. [S3620](S3620.md) and [S3621](S3621.md) are what is left. The first has the figures on real processes.

**Cost.** Up to a second of commits queue for a standby that has stalled. One that dies in silence and is back within that second waits for the rest of it.
For that second each reply takes one more round trip to the recorder, and no keys are bound ahead. A machine that loses its recorder and its quorum in that second serves nobody until it has either again, or its standby ([S3820](S3820.md)). A call that needs a new key waits for one more view, and 40 ms more if the heir is at its destination. Views have a new form, which is used once an upgrade is finalised.

**Tests.** In `crates/lab/sim/tests/scripted/standbys/stalls.rs`, `a_standby_that_has_stalled_for_under_a_second_needs_no_copy_to_take_over` fails without the first part, and `it_takes_over_from_a_machine_that_died_meanwhile` without the second. The search requires it in `a_covered_site_survives_a_failure_in_or_after_a_stall_of_its_standby`.
