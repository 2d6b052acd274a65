# W45: after a move, the old node listed a served pair as going without

**Found by** a model testing the clients and connectors.

**How it showed.** A master was refused once and then moved. While every rekey was served at its new node, `status` and `keybraid_going_without_pairs` named the pair for ten minutes.

**Cause.** Only service at the same machine, or a revocation, ended an entry.

**Fix.** A node also forgets a pair once the side that it refused lives elsewhere.

**Test.** `a_pair_is_forgotten_once_the_side_that_was_refused_has_moved_away` in `crates/site/node/src/refused.rs`.
