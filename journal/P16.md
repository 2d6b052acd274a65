# P16: young links that burst refuse more than they did

**Found by** a model testing supply. **Open, and not attempted.**

**How it shows.** Links make 7% more than is asked for, in bursts 20 s apart, after a head start of one burst. On three shapes of network, `9f647e8` refused two to three times as many rekeys as `7c3bf81`. None should be refused.

**Cause.** Not traced.

**Fix to try.** Bisect between those two commits, which is exact since the runs are in virtual time. If floors are to blame, try the rule in [P6](P6.md).

**Test.** `bugs/cases/p16_bursts_refuse_more.py`, which is expected to fail. It asks only for the counts of `7c3bf81`.
