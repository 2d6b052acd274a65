# L10: a replaced process took the node back

**Found by** a model testing stale processes and old disks.

**How it showed.** Of two copies of a machine, one stopped. After a pause of either, it started again from its stale disk and evicted the other, whose keys were lost.

**Cause.** The witnesses' word that it was replaced lapsed after a second, and the later start always won.

**Fix.** The holder keeps its node while it answers a challenge, and a copy that half of the witnesses have refused stays stopped until it is restarted. Waiting for a retraction was not enough, since nothing can tell a copy that has gone from one that is paused.

A stop is now for good, so it must never be mistaken. Only an answer to a fresh challenge counts, since a dead process's last words can be read late. All of one process's incarnations share a nonce, so it cannot be its own rival.
A rival's packets are set aside during the contest, so a stray copy opens no session and takes no lease, and the holder keeps its reserves.

**What failed.** Dropping those packets made a restart after a power cut wait for its retries.

**Cost.** An operator must restart a process that lost, if it is the one that is to stay. If each copy wins half of the witnesses, both stop.

**Test.** In `copies`: `a_copy_that_has_lost_stays_stopped_whatever_befalls_it_or_the_winner` and `the_holder_keeps_its_node_and_its_reserves_while_it_answers`.
