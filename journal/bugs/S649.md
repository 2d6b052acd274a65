# S649: the settlement stream never starts if the receiver's site is far away

**Found by** a model testing the clients.

**What happens.** The pair is served, and every rekey succeeds. But no payment is ever sent. Both programs print nothing, and the sender spends a new key as fast as it can: 194 in 20 s.

**Trigger.** No fault. The receiver's site has no standby, and is 120 ms from the others. It still started at 100 ms.

**Promise broken.** docs/applications.md, that the two examples "exchange payments under a new key every second" (CLI9), and the brief's "never hangs" (B9).

**Cause.** A node marks a key as a possible repeat if its recorder has not confirmed in 100 ms (crates/site/core/src/stock/rivals.rs:12 and 25), so here it marks every key. The receiver refuses such a first key (crates/keybraid/examples/settlement/receiver.rs:37-39), and the sender tries again with no pause, limit or message (sender.rs:40-53). journal/decisions/tunnel-agent.md rejects this very design: "a far pair's keys can all be marked, so its tunnel would never start".

**The same mistake elsewhere.** docs/applications.md tells every application "Do not let a possible repeat open a session". docs/api.md lists the causes of the mark without this one. From reading: a site with no recorder and no quorum also marks every key, and the loop is then bounded only by the links' key.

**Runs.** 2 of 2, and once each by hand at 120, 140 and 200 ms. The control, at 20 ms, holds.

**Fix.** The receiver answers a marked first key with a random challenge, which every later message is sealed with. It no longer asks for another key.

**Cost.** The two examples' wire changes, so both ends need the same release.

**Test.** `bugs/cases/s649_settlement_never_starts_at_a_far_site.py`, which showed the bug before the fix.
