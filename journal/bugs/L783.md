# L783: a raise of the lifetime is lost, and the slave gets 400

**Found by** a model reading the journal against the code, in `search --seed 4398143512595`.

**How it showed.** A source took a rise from 6 s to 30 s, told its destination, and died before its own sync. The setting had fallen by its next start, so it ended a waiting key after 6 s.

**Cause.** Only the source's disk said what its keys were promised. It took the other node's word only if that disk was old.

**Fix.** As a session opens, a destination says the last setting that it heard from the source. Keys that the source has loaded get at least that, and so do its keys within the node. Release 0.3.0 ignores the message.
The destination's own longest lifetime would not do: its setting may be higher than the source's, and the two could echo it for ever.

A rise that no node has stored or still remembers has not been made, like any write that was never synced.

**Test.** `a_key_keeps_a_rise_of_its_lifetime_that_its_source_died_before_storing` in `crates/lab/sim/tests/scripted/endings.rs`.
