# P9: an overload refuses flows that need no scarce link

**Known issue.** In an overload, flows that need no scarce link are refused too.

**Found by** the checker, in the simulator's long overloads. **Open.**

**How it shows.** With supply at 0.85 of demand, some refusals are explained by no shortage, and some flows get under half of their fair share.

**Cause.** Much of it is forced: exact fair shares put up to 19% of refusals on such flows ([classes and rations](../decisions/classes-and-rations.md)). The script's grid has 10,650 of 56,218, which is 19% too. Its own forced part was not worked out.

**What was tried.** Links that are only low no longer ration ([P6](P6.md)), and a refused stock may go around on credit ([P16](P16.md)). That left 10,653 of 55,925.
Free credit took a smaller grid from 3,557 such refusals to 13,300, since detours spread the overload. So neither passing dips nor a want of detours is the cause.

**The check** counted the forced part too, and [no longer does](../decisions/lots-and-bulk.md#the-judge). That left 2,636 of 58,904. Small stocks are among those refused.

**Fix to try.** None is known that keeps fair shares. [Fair queues at each link](../decisions/fair-queues.md) had more such refusals in five of six cases. Serving modest pairs in full has raised them by 15%.

**Test.** `bugs/cases/p9_bystanders_are_refused.py`, which is expected to fail.
