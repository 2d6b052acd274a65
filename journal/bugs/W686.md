# W686: after two moves race, a moved master's IDs fall at a site whose two machines are on different sides

**Closed.** With each call for an application that has moved, the standby sends a digest of where it believes that the pair has lived. The active machine drops a call whose homes it does not know, and the standby refuses it.

**Found by** a model testing the operator's tools.

**How it showed.** Alice is moved from west to east, and calls east's standby. She gets 200, with an ID below those that she had at west. That happens even while her move is unfinished, when she should get `catching_up`. It lasts until someone runs `pull`.

**Trigger.** Two operators each `move` or `evacuate` at the same moment, and not the same application. East's standby takes Alice's move, and its active machine takes the other change. No fault is needed: it first showed when two such commands were simply started together on a healthy network, and her command had said that her "IDs carry on above those from" her old node. The script uses pauses only to choose the sides.

**Promise broken.** B5, IDS2, IDS3 and OPS9.

**Cause.** The standby admits Alice by its own edition, and passes her call to the active machine. The only guard is `self.known_moves < moves.count()` (crates/site/core/src/machine/following.rs:172). The active machine knows of as many stays, but of other ones. `Moves::count` says itself that it holds "unless their editions have raced". The active machine has no history for Alice, so `Moves::floor` (crates/site/core/src/moves.rs) gives it a floor of 0, and it does not check that she lives there.

**The same mistake elsewhere** (read, not run). `may_be_bound_unheard` (stock/for_slaves.rs:143) compares the same counts before a final 400. `on_reconfigured` (stock/mod.rs:138) takes an equal count for no move. The count can also fall, when an application that has been recovered is revoked.

**Runs.** `bugs/cases/w686_a_sites_machines_on_two_sides.py`: 3 of 3, and once with no staging. The control, whose other change moves nobody, held.

**Cost.** Such a call is refused only at its deadline. An active machine of release 0.3.0 passes over the digest.
