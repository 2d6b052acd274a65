# W78: the wait for a former home was spent on calls that could get no key

**Found by** a model testing the fix of [W70](W70.md). After a blackout the master's node, with an empty disk, and the slave's new home came back first. The master retried all along, and got new keys once the rest were up.

**Cause.** The wait began when the slave's home had been heard, which was a guess at whether keys could be had. Without witnesses they could not. There was also one wait for all pairs, and after it a silent node was asked only by calls, once a second.

**Open.** A fix was tried. With it the script no longer showed the bug and the scripted tests passed, but the fault search did not finish in time.

**Fix to try.** Begin the wait where a call is about to be filled, with one wait for each slave's home, and go on asking a silent node every 200 ms.

**Test.** [w78_patience_is_spent_without_witnesses.py](../bugs/cases/w78_patience_is_spent_without_witnesses.py), expected to fail.
