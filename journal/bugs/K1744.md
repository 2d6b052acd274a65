# K1744: the subnets that `tunnel --check` prints let traffic leave in clear

**Found by** a model that took the printed subnets for random nested IPsec tunnels.

**How it showed.** A host behind the gateway sent 5 packets, which the guard dropped under the refused layout. With the printed subnets `--check` passed, and all 5 left in clear.

**Cause.** The wider tunnel gave up a subnet for all its senders, and the inner one had only some. A child for the rest was offered as a choice, with no word of the cost. Among three tunnels it could be missing.

**Fix.** `--check` works out which packets no child would have, names a child for them, and says what happens without it.

**Not covered.** `--check` sees only today's file, so it passes one that leaves such a child out. An agent cannot tell that from a subnet that was given up on purpose, so the manual says it.

**Test.** `bugs/cases/k1744_printed_subnets_leave_traffic_unguarded.py`.
