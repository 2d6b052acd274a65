# P9: an overload refuses flows that need no scarce link

**Found by** the checker, in the simulator's long overloads. **Open, and not attempted.**

**How it shows.** With supply at 0.85 of demand, some refusals are explained by no shortage, and some flows get under half of their fair share.

**Cause.** Much of it is forced: exact fair shares put up to 19% of refusals on such flows ([classes and rations](classes-and-rations.md)). The rest is not traced. Floors that ration links which are not short are the likeliest cause.

**Fix to try.** The rule in [P6](P6.md).

**Test.** `bugs/cases/p9_bystanders_are_refused.py`, which is expected to fail.
