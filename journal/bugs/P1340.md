# P1340: an acknowledgement for a moved pair is repeated for hours

**Found by** a model testing the fix of [S1290](S1290.md), which caused it.

**Promise broken.** `status` warns, and `retire-node` refuses a gateway, [until the peer has acknowledged its voids](../../docs/gateways.md#after-a-revocation).

**Trigger.** Our gateway and the standby of Alice's node are down. An export of Zoe's fails, so the peer's `east` owes us a void. The peer evacuates `east` to `north`. Our gateway starts, then the standby, and we revoke Zoe. With every machine up, `retire-node east` exits with 2. The build before that fix passes.

**Cause.** `route_for` (`crates/site/gateway/src/serve.rs`) now gives 503 for a moved pair, and `on_acks` passes that on unless the acknowledgement settles a void. One that says `keybraid_void_goes_on` never does, nor does a repeat. It can go only to its callback address, so our `Duty::Acknowledge` stays until it lapses, and each repeat of the void adds another. `work_off` (`chores.rs`) clears `owing` only once the whole queue is empty.

**Fix.** An acknowledgement gets 200 for any of the peer's own pairs, whichever gateway serves it now. Read, not run: a callback address that stays silent may hold up the warning too.

**Cost.** None: it checks less.

**Test.** `bugs/cases/p1340_acknowledgement_for_a_moved_pair.py`.
