# S90: restarting only the standby stops a site in a minority until the split ends

**Known issue.** A site among a minority of its witnesses issues no keys from when its standby restarts until the split ends, although its active machine ran throughout.

**Found by** a model [testing](../reviews/retries-conversion-and-leases.md) the [deletion of loans](../decisions/loans.md), on real processes.

**How it showed.** A site heard one of its three witnesses, and served every call. Its standby was stopped for 2 s, by SIGTERM or by SIGKILL. From 5 to 25 s after its return, 200 of 200 calls got `catching_up`.
Release 0.2.0 served a pair of two nodes again after three calls, on a loan. It refused a pair within the node too. A pause of the standby for 2 s stops neither build for longer than it lasts.

**Cause.** The active machine cannot win the vote alone, so it gives up its role, and its run's lease with it. When the two pair up again, the new run needs a quorum for another.

**It may have no fix.** The active machine cannot tell a restarted standby from one that won the vote, issued higher IDs and was restored. That argument is neither modelled nor independently checked.

**Test.** `crates/lab/sim/tests/scripted/minority.rs` is expected to fail.
