# S69: each refused `remove-standby` renewed the keys that it waited for

**Found by** a model testing the fix of [L66](L66.md). With the second machine active and one key within the node uncollected, a removal that was repeated more often than once a lifetime was refused for ever.

**Cause.** The removal hands over before it counts the keys, and a refusal handed back. Each starts a new run, which gives every key a whole lifetime.

**Open.** A fix was tried. With it the script no longer showed the bug and the scripted tests passed, but the fault search did not finish in time.

**Fix to try.** Leave the first machine active after a refusal for such keys, and exit with 1, so that later attempts change no role.

**Test.** [s69_refused_removal_renews_the_lifetime.py](../bugs/cases/s69_refused_removal_renews_the_lifetime.py), expected to fail.
