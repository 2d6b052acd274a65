# S251: a proposal that was never chosen held up a move

**Found by** reading `inquiry.rs`.

**Cause.** A voter reported the serials of the last view that it had accepted. One that a rival had reached, and the leader could not, made the old home seem to have a copy for as long as that lasted.

**Fix.** A voter also reports its last chosen view. A later proposal counts only if the other voters are no majority, just as if that voter were silent.

**Test.** `a_proposal_holds_up_a_move_only_if_it_may_have_been_chosen` in `crates/lab/sim/tests/scripted/moves.rs`.
