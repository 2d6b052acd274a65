# K612: one key goes to two pairs, by a retry at the recovery node and then by the standby

**Found by** a model testing the core.

**How it showed.** Alice's retry at her recovery node gets a key for Bob. Her home's standby then takes over, and issues **the same 256 bits** to Wendy under another ID. Sam collects them. Bob gets a final 400 for Alice's ID. So a key is used twice, by two pairs, and an acknowledged key is lost. For a key within the site, its pads become ready keys again, and the slave gets 400.

**Trigger.** One cut and one kill, with no bad machine and no operator:

1. A site has a standby, an application with a recovery node, and a far stock (a round trip of 3 ms or more).
2. The standby is cut off silently, and the active machine dies before it has dropped it. In the script that is 20 ms later. A call with an `Idempotency-Key` comes in between.
3. The site is recovered, and the master retries, as the manual says.
4. The cut heals.

It also showed with no kill, when both machines dropped off the network 20 ms apart, as if their switch had failed: 3 runs of 6.

**Promise broken.** "No link or end-to-end key bit is ever used twice" (the brief), "however many machines are bad" (`docs/threat-model.md#the-fault-budget`). An application gets no other pair's key. Both ends get a key, or neither.

**Cause.** In `crates/site/core/src/`:

- `stock/source/pledge.rs:45` lets an heir issue every pledged key that has no owner on its disk, since "every reply waits for the standby".
- A recovery node's reply does not. `machine/active.rs:681` sends the deed to the recorder before the standby has the commit, and `stock/salvage.rs:24` answers a retry from any deed there.
- The recovery's view keeps the same members, so `machine/waiting.rs:143` leaves the standby an heir. `machine/recorder/recall.rs:54` spares it the recorder's deeds. It renumbers the key, and issues it.

**The same mistake elsewhere** (read, not run). After a plain takeover, the dead machine's last deeds stay at the recorder while the heir issues those keys. If the view has changed recorder and the site is then lost, the estate keeps the former recorder's deed: `stock/estates.rs` (`inherit`) skips a later deed that has no token. L600 and L613 have the same root, that the home never learns what its recovery node has given out.

**Runs before the fix.** `k612_heir_reissues_a_recovered_key.py`: each of its scripts showed in 5 runs of 5. The control held.

**Fix.** The rule is to [commit, then record](../decisions/commit-then-record.md). In a guarded view, or beside a standby, a deed with a token or new pads goes to the recorder only once every member's disk has its commit. So whatever a recovery node can give out has an owner on the standby's disk. That covers the stale deeds of a plain takeover too. Such a call now waits for two syncs in turn.

**Test.** `a_standby_issues_no_key_that_a_retry_has_had_at_the_recovery_node` in `crates/lab/sim/tests/scripted/mid_call.rs`.

**The search.** With the fix taken out, the seeds that lose a site in mid-call found this bug, but only once in 3,420 seeds, at 12094627908955. They did not find [L613](L613.md) or [L600](L600.md) in 4,000. The aim needs work, so `journal/unfinished/K612-search.patch` has those three tests and their planted bugs.
