# S90: a site among a minority of its witnesses stops if its standby restarts

**Known issue.** A site among a minority of its witnesses issues no keys from when its standby restarts until the split ends, although its active machine ran throughout.

**Found by** a model [testing](../reviews/retries-conversion-and-leases.md) the [deletion of loans](../decisions/loans.md), on real processes.

**How it showed.** A site heard one of its three witnesses, and served every call. Its standby was stopped for 2 s, by SIGTERM or by SIGKILL. From 5 to 25 s after its return, 200 of 200 calls got `catching_up`.
Release 0.2.0 served a pair of two nodes again after three calls, on a loan. It refused a pair within the node too. A pause of the standby for 2 s stops neither build for longer than it lasts.

**Cause.** The last view names the standby's old run, which may have taken over. Every reply waits for that run, or for a view without it, which needs a quorum.

**Part has no fix.** The active machine cannot tell a restarted standby from one that took over, issued higher IDs and was restored. It could still issue under a `Check`, and deliver with a mark. [The argument](../reviews/service-under-views.md#1c-a-standby-restarts) has been checked by a second model.

**Test.** `crates/lab/sim/tests/scripted/minority.rs` is expected to fail.
