# W49: two moves of one master at once gave it two homes, and its IDs went back

**Found by** the test of random changes from two directories, in one run of fifteen on a busy machine.

**How it showed.** Two operators moved one master to different nodes in the same instant. Both commands signed a ceiling, and both new homes issued keys until `pull`.

**Cause.** The old node said only that the stay had ended. Each command took that for its own move.

**Fix.** It says where the application went, and only that move gets a ceiling. The other waits for `pull`.

**Test.** `races::of_two_moves_of_one_master_only_that_which_its_old_node_took_gets_a_ceiling`.
