# A54: a node in its first minute stops serving while a change arrives

**Closed.** With [a head for each edition](../decisions/heads-and-pieces.md). Only a contact's first word counts as part of a start, or anyone's while no contact has spoken. Test: `a_node_that_has_just_started_serves_on_…` in `crates/keybraid/tests/processes/daemon/catch_up.rs`. What follows is how it stood in 0.2.0.

**Found by** a model that recorded clients' requests and checked them against the promises. It is **open**, and there was no time to attempt it.

**How it shows.** A slave moves to a node that started under a minute ago, from a node that is not one of its contacts. Unrelated applications get `catching_up`, for `status` too, until the edition is in force. [operations.md](../../docs/operations.md#how-a-change-spreads) says that a node that has been running serves on.
On a starved machine that was 92 calls of 12 applications in 0.9 s. With syncs of 20 ms it showed in 6 of 7 runs, for one to three calls at 50 a second, and in none of 5 after the first minute. No answer is wrong.

**Cause,** from reading. `Shown::note` takes any first comparison with a machine for part of the start (`!self.claims.contains_key(&peer)`). A call that is refused for want of a later edition makes the node compare with a machine that is no contact, however long it has served.

**Fix to try.** Count a first comparison only if the peer is a contact, or the node is still waiting. A node whose contacts were all silent should still stop for a stranger's edition.

**Test.** `bugs/cases/a54_change_in_the_first_minute.py`, by timing.
