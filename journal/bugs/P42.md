# P42: a dropped key was sent again over and over

**Found by** a model testing the fix of [L74](L74.md), which caused it. After a fall of the lifetime and a lost disk at the master's node, an idle pair of nodes spent link key on the same keys every few seconds.

**Cause.** The emptied source gave its keys the longest lifetime that its destination knew of, but had told that only its own short setting. So each key that came back was dropped again, before the source's lifetime was over.

**Fix.** A source answers `Dropped` with the longest lifetime of its keys, which any that it sends again then have.

**Cost.** One small message. Such keys are still sent once, since the source cannot know which had the longer lifetime.

**Test.** `a_dropped_key_is_sent_again_at_most_once` in `crates/lab/sim/tests/scripted/delivery/dropped.rs`.
