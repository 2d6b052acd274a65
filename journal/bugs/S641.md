# S641: our client stays with a cut-off home, although its recovery site serves it

**Found by** a model testing the clients.

**What happens.** Anna's home is cut off from the other nodes, and she is recovered. A plain call at her recovery site gets keys. Our client, given both sites, gets only `peer_unreachable` for as long as the cut lasts, and never asks there. Its `status` also comes from the lost home, with 0 keys.

**Trigger.** One cut, with the home still in the application's reach. For `enc_keys`, the pair must be at its quota as the home last knew it, as after a slave has fallen behind. The slave may have collected everything since. `status` needs no backlog.

**Promise broken.** crates/client/src/lib.rs, "Given a recovery site's too, it follows its application there and back" (CLI14). docs/recovery.md, that she is served there about 5 s after the loss.

**Cause.** The client takes every answer but 401 and `catching_up` as proof that a site serves the application (crates/client/src/sites.rs:90), and then does not ask the other. But a guarded node that has lost its recorder checks the quota (crates/site/core/src/service/issue.rs:81-86) before it checks that it may serve at all (line 90). It cannot recount, so it says `peer_unreachable`. `status` makes no such check.

**The same mistake elsewhere.** docs/recovery.md gives other clients the same rule. From reading: a lost home's `quota` for a pair within the site, and its `overloaded`, hold the client too. Each `status` also turns a shared client back to the lost home.

**Runs.** 2 of 2, and once by hand with `quota_keys = 100`. The control, where the home dies instead, holds.

**Fix.** A guarded node with neither its recorder nor its witnesses answers `catching_up` before it looks at the quota, and to `status`. It then gives its standby no figure of its stock, and a guarded standby that gets none refuses `status` too. Our client also asks the other site after `peer_unreachable` and `overloaded`.

**Cost.** With two sites in its URL, such a refusal takes a second call, of at most 1 s. A guarded standby refuses `status` while its partner takes over 100 ms.

**Not covered.** An idle home finds out up to 5 s after the cut, and the recovery takes 3.5 s. In between it gives no key, but still gives a `status`.

**Test.** `bugs/cases/s641_client_stays_with_a_cut_off_home.py`, which showed the bug before the fix.
