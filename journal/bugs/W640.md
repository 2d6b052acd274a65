# W640: with a recovery site in its URL, our client turns a 401 into `catching_up`

**Found by** a model testing the clients.

**What happens.** A call that the home denies with 401 (a pair that is not allowed, another pair's key, a mistyped ID) is retried until the deadline. It then fails as `Refused(catching_up)`, with `is_temporary()` true. So a caller that waits out refusals, as the settlement example's `insist` does, never learns that the call is wrong.

**Trigger.** No fault. The application has a recovery node, and its client has both sites' addresses, as docs/recovery.md says. The Rust client, the Python client, `keybraid key` and the tunnel agent all share this code.

**Promise broken.** docs/applications.md, "A wrong or forbidden request fails at once with `Rejected`" (CLI4, CLI17).

**Cause.** A recovery node that does not serve the application answers every call with `catching_up` (crates/site/node/src/key_service/mod.rs:231). The client ranks that above the home's 401 (crates/client/src/sites.rs:70 and 76-82). It cannot tell "the caller is not enrolled here", which the other site may overrule, from a 401 about the pair or the key, which only a site that serves the caller gives.

**The same mistake elsewhere.** docs/recovery.md tells other clients to try the second site after any 401, and not what to make of its `catching_up`.

**Runs.** 2 of 2, for both calls. The control, with only the home's address, holds.

**Fix.** A 401 for an admitted caller has `keybraid_served_here` in its `details`, and our client takes that as final. The mark is on the final kind, so a node of release 0.3.0 is treated as before.

**Cost.** Nothing that a rekey waits for.

**Test.** `bugs/cases/w640_denial_hidden_by_a_recovery_site.py`, which showed the bug before the fix.
