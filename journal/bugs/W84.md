# W84: a node that was restored to before a slave's move issued lower IDs

**Known issue.** A node that is restored to before a slave's move issues lower IDs while it reaches only the former home, if that never heard of the move.

**Found by** a model running fresh seeds of the fault search (4398956517333).

**How it showed.** A slave moved, and its master's node restarted. That node then came back with a disk and a directory from before the move. Its first keys for the pair had IDs below the last that the master had.

**Cause.** Until its lease comes, a node issues on serial numbers that the destination lends. The slave's former home had seen no key under the last lease, so its spares were too low.
The source holds a loan against the moves only for a slave that it knows to have moved.

**Fix.** A destination does not answer `Borrow` while the source knows of fewer moves than it does itself, or than the source did when it last bound a key there. It answers as soon as the source has caught up.

**Cost.** A node that starts out of reach of its witnesses, and lacks a move that the destination knows of, answers `catching_up` until it has that edition or a lease.

**Open.** If the former home has heard of the move neither from the operator nor through the source, it still lends. The two then have the inputs of a network in which the slave never moved, until either hears the edition or the source gets its lease.

**Test.** `a_node_that_is_restored_to_before_a_move_borrows_nothing_until_it_hears_of_that` in `crates/lab/sim/tests/scripted/moves.rs`. The open case is `nor_does_it_from_a_former_home_that_never_heard_of_the_move` in the same file, which is expected to fail.
