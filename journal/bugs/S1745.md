# S1745: for three nested IPsec tunnels, `--check` prints subnets that differ at the two ends

**Found by** a model, in 11 of 70 random layouts of three tunnels between two agents, and in none of 50 layouts of two. It compared the subnets, and ran no sessions.

**Cause.** Which end decided was settled for each two tunnels, so the cuts for three came in another order at each end. Some packets then had a different tunnel at each end, and none carried them.

**Fix.** Both ends work out the same cuts for all their tunnels to each other: first by the `remote_ts` of the end that is master of the first tunnel by name, and then by the other's.

**Test.** `bugs/cases/s1745_two_ends_print_different_subnets.py`, and 500 random layouts in `crates/tunnel/src/layout.rs`.
