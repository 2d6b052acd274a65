# P4226: a node with no standby can refuse just late as it starts with a backlog of deeds

**Known issue.** It takes an old disk, many thousands of deeds, and a call whose time is up in the node's first turn. Only the simulator has shown it, far past the fault budget.

**Found by** the fault search, on seed 8796190722495, and traced by a model.

**Promise.** An answer within 200 ms.

**How it shows.** One call gets `catching_up` after 200.3 ms, where 192 is usual.

**Cause.** The node has stored its recorder's facts in steps, and starts when a witness answers at 22.455 s. That turn takes 12 ms, and sends its recorder 271 messages. The call's 192 ms end in it. [P4021](P4021.md) and [P3591](P3591.md) are other such turns.

**A fix to try.** Refuse ahead before that turn, as [P3592](P3592.md) does at a site with a standby.

**Test.** `a_seed_of_p4226_still_has_a_call_refused_late` in `crates/lab/sim/tests/search.rs`, expected to fail.
