# L110: a leader took its partner's answers to one session for the next

**Found by** the fault search on poor lines, in seeds 8796113022766 and 8796113024893. Release 0.2.0 has the same code.

**How it showed.** With no fault but a slow line between a site's machines, a key within the node was acknowledged while only one disk had it, and no keeper.

**Cause.** A session was named only by the offer that began it, and offers are repeated. The leader gave up on a session, took a repeat that had been queued, and numbered its messages from 1 again.
The partner's answers to the first session then arrived, in order, and showed commits as stored that it had never been sent.

**Fix.** The leader draws its own name for each session, and both ends heed only messages that bear it.

**Test.** `answers_to_one_session_do_not_count_…` in `crates/lab/sim/tests/scripted/bad_lines.rs`.
