# W78: the wait for a former home was spent on calls that could get no key

**Found by** a model testing the fix of [W70](W70.md). After a blackout the master's node, with an empty disk, and the slave's new home came back first. The master retried all along, and got new keys once the rest were up.

**Cause.** The wait began when the slave's home had been heard, which was a guess at whether keys could be had. Without witnesses they could not. There was also one wait for all pairs, and after it a silent node was asked only by calls, once a second.

**Fix.** The wait begins where a call is about to be filled: when its stock has the keys ready, or for a pair at one node when it has its serials and witnesses. Each slave's home has its own. A silent node is asked every 200 ms from then on, with or without calls.

**Cost.** After a lost disk, while a possible holder is silent, calls with a token are refused for 1 s for each home that it concerns, where it was 1 s in all.

**What is left.** A holder that is silent for that whole second is [given up](W56.md) until it answers, which can be 200 ms and a sync after it is in reach again.

**Tests.** `the_wait_for_a_former_home_…` and `another_pairs_call_…` in `scripted/keepers/unheard.rs`.
