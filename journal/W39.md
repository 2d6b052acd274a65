# W39: `/readyz` gives 200 while the standby's hung disk stops every `enc_keys`

**Found by** a model testing the fix of [W7](W7.md). **Open, and not attempted.**

**How it shows.** Two of three voters are down, so the active machine cannot go alone, and its commits wait for the standby. It refuses calls, and gives 200 for 5 s.

**Cause.** `Machine::status` asks only whether its own disk has hung.

**Fix to try.** Ask how long the oldest commit has waited for either disk.

**Test.** `bugs/cases/w39_ready_while_partners_disk_hangs.py`
