# W70: a node that started cut off stopped waiting for its slave's former home

**Found by** a model testing the fix of [W62](W62.md). After a blackout the master's node came back first, with an empty disk. Its master retried all along, and got new keys once the others were up.

**Cause.** The second for which a silent node is waited for began with the first call, although that could get no key anyway. After it, that node was not asked again.

**Fix.** It begins once a call could have new keys: the slave's home has been heard, or for a pair at one node a neighbour. A call that is already waiting in its stock is then held too. A silent node is still asked, once a second.

**Test.** `retries_that_a_node_refused_while_it_was_cut_off_…` in `scripted/keepers/unheard.rs`.
