# K4225: a master's reply lacks the single-path mark that its key got while the reply waited

**Known issue.** It takes a key within a site that has only one keeper, and a standby that dies between the key's issue and its reply. The slave's reply has the mark. It is within the fault budget. Only the simulator has shown it.

**Found by** the fault search, on seed 21990330256004, and traced by a model.

**Promise.** KEY14 and DSK49: a key within one node that has one keeper is marked as single-path.

**How it shows.** Node 0 has one live neighbour. A call comes at 15.689 s, and the standby dies at 15.739 s. The recorder stores the key's deed, which is too short to have a wrap, at 15.742 s. At 15.844 s the node goes on alone. In one turn it wraps the key under one pad, and sends the master an unmarked reply. The slave's, 24 ms later, is marked.

**Cause,** from those events and by reading. The key is [served bare](../../docs/keepers.md#wrapped-keys) beside the standby, and its reply is made then. That waits for the next view. With the standby gone, the node wraps its bare keys, and `Ledger` marks this one, but not the reply that is already made.

**How far it goes.** Had the reply left a moment sooner, the same key would have been wrapped just after it, as the manual allows. By the code, a pair that refuses single paths never gets such a wrap.

**A fix to try.** Wrap no key under one pad while its master's reply waits. It was not tried: it was found after the release's code was frozen.

**Test.** `a_seed_of_k4225_still_leaves_a_masters_reply_unmarked` in `crates/lab/sim/tests/search.rs`, expected to fail.
