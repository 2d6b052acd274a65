# L2452: at its master's limit, a slave whose call timed out loses that key

**Known issue.** It takes 256 newer keys on which he has closed late too. Release 0.4.0 kept it.

**Found by** a model listing what release 0.5.0 left open, as a cost of [K1481](K1481.md)'s fix.

**Cause.** A late close may be a timeout or a library that has read its reply. Such keys count towards the master's limit, so the oldest are finished once she reaches it. Otherwise a slave who always closes late would stop her for good.

**What a fix needs.** The node cannot tell the two apart, unless a slave says which replies it has read. That is a new interface: see [L1200](L1200.md).

**Test.** `a_reply_that_timed_out_outlasts_its_masters_limit`, in `crates/lab/sim/tests/scripted/delivery/closes.rs`.
