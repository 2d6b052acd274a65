# S3221: a new home that loses its disk doubts tokens that its own recorder has

**Found by** CI, in the script of [S1020](S1020.md). It came with the fix of [W2321](W2321.md), and was in no release.

**Steps.** Evacuate `west` to `east`, which is also its recorder. Lose `west`, and the disk of `east`. Run `move --stopped`. New tokens got `catching_up`, by the rule for an hour.

**Cause.** The recorder of `west` was empty, so its silence rightly proved nothing. But `east` had fetched every token before, and got them back from its own recorder. Only the record that they were all had been lost.

**Fix.** A node tells its recorder how far each master's tokens have come (`stock/deeds/stays.rs`). That fact is sent after the tokens, and in a copy after every deed, so a recorder that has it has them, even on an old disk. A successor takes it as a recorder's word, which counts only once an operator has vouched for the former home. Recorders keep facts unread, and a successor of 0.5.0 ignores this one.

**Cost.** One small fact at the recorder for each master that has moved.

**Tests.** `a_home_that_was_its_former_homes_recorder_can_lose_its_disk` in `crates/lab/sim/tests/scripted/moves/tokens.rs`, and S1020's `after_an_orderly_move_and_a_lost_disk`.
