# K744: with over 40 local subnets, a valid tunnel.toml got no firewall

**Found by** a model trying what others' public reports describe. `--check` passed, `nft` refused the table, and every tunnel's traffic left in clear.

**Cause.** One rule had a comparison for each exception, and the kernel takes 128 expressions in a rule.

**Fix.** Each child or peer has a chain, which tries subnets from the smallest up, with one rule and one set for each length of prefix. So the number of rules no longer grows with the subnets.

**Cost.** None was seen.

**Test.** `bugs/cases/k744_many_subnets_leave_no_firewall.py`.
