# W84: a node that was restored to before a slave's move issued lower IDs

**Found by** a model running fresh seeds of the fault search (4398956517333).

**How it showed.** A slave moved, and its master's node restarted. That node then came back with a disk and a directory from before the move. Its first keys for the pair had IDs below the last that the master had.

**Cause.** Until its lease comes, a node issues on serial numbers that the destination lends. The slave's former home had seen no key under the last lease, so its spares were too low.
The source holds a loan against the moves only for a slave that it knows to have moved.

**First fix.** A destination made no loan while the source knew of fewer moves than it did. That left a former home that had never heard of the move, which has the inputs of a network in which the slave never moved.

**Fix.** [Loans are gone](../decisions/loans.md). A lease is above every earlier ID of the node, whatever its destination.

**Test.** `a_node_that_is_restored_to_before_a_move_issues_no_lower_id` and `nor_does_it_from_a_former_home_that_never_heard_of_the_move` in `crates/lab/sim/tests/scripted/moves.rs`.
