# A34: `revoke` did not erase keys whose owner the master's node had forgotten

**Found by** a model testing clients, which put the data folders beside their earlier configuration after a `revoke`, and collected the keys.

**How it showed.** The master's node lost its disk, or was killed within 2 s of the issue. A later `revoke` left the waiting keys on both disks for their lifetime.

**Cause.** Only the source knew whose a waiting key was, and it stored that 2 s late.

**Fix.** The source stores the owner with the audit entry ([L31](L31.md)). After 2 s it tells the destination the owner of each key that still waits, and a new session tells the newest 2,048 again.
Either node then erases a revoked key, and tells the other. The destination gives the source a second's start, and enters the key as expired itself if it has to act. Keepers hear the owners of [shares](L33.md) in the same way.

Nobody knew the owner if the source lost its disk within those 2 s, or if both nodes lost theirs in turn. The source's [recorder](../decisions/recorders.md) now has it before the reply leaves, and gives it back.
`keys_are_erased_although_no_node_remembers_whose_they_are` shows both.
A source that has lost its recorder and its quorum has the destination store the owner before the reply leaves. So another machine always has it by then.

**Why the destination cannot decide alone.** Without the owner, it holds the same bytes whether the key is the revoked pair's or another's. The tag that would tell is in the ID, which only the slave brings. Erasing such keys on a revocation would lose other pairs' keys.

**What was tried.** Telling the owner at the issue. The test's first case then held, and the median node of `simulate steady --duration 10 --head-start 8` sent about 390 packets a second in place of 340. It was not kept.
The message can still be lost with the disk, unless every reply waits for the destination to store it, which is the round trip that [L15](L15.md) found to miss rekeys. It does nothing for the second case, where `Restore` would have to carry the owner back.

**Cost.** A page rewritten at the destination for keys that wait over 2 s. With no recorder, a second round trip and the destination's sync for each call, so a pair that is over about 90 ms apart is refused meanwhile.

**Limit.** A recorder confirms from memory, and writes within 400 ms. If it crashes in that time, as the source loses its disk, the dead key stays until it expires.
To cover that, every call would wait for a second sync, which is the largest cost in a rekey.

**Test.** `keys_are_erased_although_the_masters_node_has_lost_its_disk` in `scripted/delivery/revocation.rs`.
`and_although_the_source_had_no_recorder` also crashes the destination.
