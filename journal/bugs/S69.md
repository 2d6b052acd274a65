# S69: each refused `remove-standby` renewed the keys that it waited for

**Found by** a model testing the fix of [L66](L66.md). With the second machine active and one key within the node uncollected, a removal that was repeated more often than once a lifetime was refused for ever.

**Cause.** The removal hands over before it counts the keys, and a refusal handed back. Each starts a new run, which gives every key a whole lifetime.

**Fix.** A removal that is refused while it waits for such keys leaves the first machine active, and says so with exit code 1. Later attempts change no role.

**What lost.** Waiting before the hand-over: a covered machine goes on making such keys, so the one that is to leave would have to hold the vote alone.

**Cost.** The first attempt still renews the keys once.

**Test.** `a_removal_that_is_refused_for_a_waiting_key_does_not_hand_back` in `processes/departures.rs`.
