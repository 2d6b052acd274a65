# K1744: the subnets that `tunnel --check` prints let traffic leave in clear

**Found by** a model that took the printed subnets for random nested IPsec tunnels.

**How it showed.** A host behind the gateway sent 5 packets, which the guard dropped under the refused layout. With the printed subnets `--check` passed, and all 5 left in clear.

**Cause.** The wider tunnel gave up a subnet for all its senders, and the inner one had only some. A child for the rest was offered as a choice, with no word of the cost. Among three tunnels it could be missing.

**Fix.** `--check` works out which packets no child would have, names a child for them, and says what happens without it.

It also compares the file with the copy that the agent last ran. If that was a refused layout, its packets that no child has now are refused by `--check` and dropped by the firewall, through any number of restarts. Deleting the copy gives them up.

**What lost.** Guarding every subnet that goes from a file, which breaks the manual's way to take a child out. Guarding each source of one tunnel against each destination of another, which needs no copy but drops traffic that was never a tunnel's.

**Test.** `bugs/cases/k1744_printed_subnets_leave_traffic_unguarded.py`.
