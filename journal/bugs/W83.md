# W83: in a conflict of editions, a slave got a final 400 or 401 for a live key

**Found by** a model testing the clients and connectors. It is another case of [W1](W1.md).

**How it shows.** One operator enrols Dave and moves Alice, and another's unrelated change reaches Bob's node first. With every node in touch, both masters get keys for Bob.
He gets 400 for Dave's, as an unknown application, and 401 for Alice's, as another pair's. After `pull` he can collect both, but he was told not to try again. That was so in every run.

**Cause.** A final answer waits only for editions that the node has not heard of, or that follow its own. `Loaded::is_behind` leaves out the rivals that it has set aside, although they are in force at the node that issued the key.

**Fix.** While a node holds a rival edition with another directory of applications, only a revoked name gets a final answer from it. Any other is told `catching_up`.
A race over links alone, or an edition of revocations that went ahead of a removal, changes nothing.

**Cost.** Until `pull`, a call that is simply wrong, or names a finished key, also gets 503.

**Test.** `a_node_on_the_other_side_of_a_race_denies_no_live_key` in `processes/conflicts.rs`.
