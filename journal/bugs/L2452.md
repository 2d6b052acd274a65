# L2452: at its master's limit, a slave whose call timed out loses that key

**Known issue.** It takes 256 newer keys on which he has closed late too. Release 0.4.0 kept it.

**Found by** a model listing what release 0.5.0 left open, as a cost of [K1481](K1481.md)'s fix.

**Cause.** A late close may be a timeout or a library that has read its reply. Such keys count towards the master's limit, so the oldest are finished once she reaches it. Otherwise a slave who always closes late would stop her for good.

**Why there is no fix without a new interface.** Take a slave who closes late on every call. In one history he has read each reply. In another he has read all but one, and will ask for that again. The node's inputs are the same until he does, and the unread one can be any of them. So it must keep all for their lifetime, or lose that one. Keeping all leaves two choices at the master's limit.

| Choice | What it breaks |
|---|---|
| Go on issuing | The bound on a master's keys (SVC20, SEC10). One slave could fill both nodes with used keys. |
| Refuse the master | KEY29. A slave that reads every reply, as Apache HttpClient does, holds her to the limit once in each lifetime: 27 keys a second by default. That was [K1481](K1481.md), and is what [P2440](P2440.md) does today. |

**An attempt** took the first, by finishing no key in `Pairs::take_crowded`. This bug's test then held. But a pair whose master's limit was 400 was given 6,400 keys in 320 s with no refusal, and another pair of that master was refused within its own quota ([K1720](K1720.md)).

Only a slave's word on which replies it has read tells the histories apart: see [L1200](L1200.md).

**Test.** `a_reply_that_timed_out_outlasts_its_masters_limit`, in `crates/lab/sim/tests/scripted/delivery/closes.rs`.
