# S1745: for three nested IPsec tunnels, `--check` prints subnets that differ at the two ends

**Known issue.** Some packets then have a different tunnel at each end, so none carries them. Take one end's subnets, and mirror them at the other.

**Found by** a model, in 11 of 70 random layouts of three tunnels between two agents, and in none of 50 layouts of two. It compared the subnets, and ran no sessions.

**Cause.** Which end decides is settled for each two tunnels, so the cuts for three come in another order at each end.

**Fix to try.** Let one end decide for all tunnels to one agent, and have the other work out that end's cuts.

**Test.** `bugs/cases/s1745_two_ends_print_different_subnets.py`.
