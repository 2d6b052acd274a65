# W3300: a machine that has been taken over from can still answer a call that was made before that

**Limit of the design.** A call that overlaps a takeover can be answered by the old machine after its successor has served, with a lower ID. No call that is made after the takeover is.

**Found by** a model studying round trips.

**Promise broken.** DSK18 said that a paused or cut-off machine "issues nothing after a takeover". It now says "nothing for a call that is made after a takeover". IDS3 holds, since the two calls overlap.

**How it shows.** The active machine is paused while its standby's confirmation is on the way. The standby takes over and serves the pair. The old machine wakes, cut off from every other, reads the confirmation and replies.

**Why there is no fix.** Take any run in which the active machine replies with keys, and its last step before the reply leaves. Pause it there. The standby cannot tell that from a crash, so it must take over and serve, or else one crash stops the site. Then let the machine go on, with no message delivered. Its memory is the same as in the first run, so it replies. Reading a clock only moves the pause to just after that. And a reply that has left can be held up on the application's line for as long.

**What narrows it.** [The standby's report of a commit](../decisions/round-trips.md) confirms a reply only in the turn in which it comes, and only if the machine has not noticed a stall of its own since it sent the commit. Otherwise it asks again, as it always did. So a pause must begin within that one turn, or while a second confirmation is on its way. Or the line must hold the report up for about as long as a takeover takes.

**Tests,** in `crates/lab/sim/tests/scripted/round_trips.rs`: `a_call_that_overlaps_a_takeover_would_get_no_keys_from_the_old_machine` is expected to fail, and `a_report_that_waited_through_a_pause_confirms_nothing` passes. The model in `crates/lab/sim/tests/models/confirmations.rs` reaches such a reply under every rule, and none to a later call.
