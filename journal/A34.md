# A34: `revoke` did not erase keys whose owner the master's node had forgotten

**Found by** a model testing clients, which put the data folders beside their earlier configuration after a `revoke`, and collected the keys.

**How it showed.** The master's node lost its disk, or was killed within 2 s of the issue. A later `revoke` left the waiting keys on both disks for their lifetime.

**Cause.** Only the source knew whose a waiting key was, and it stored that 2 s late.

**Fix.** The source stores the owner with the audit entry ([L31](L31.md)). After 2 s it tells the destination the owner of each key that still waits, and a new session tells the newest 2,048 again.
Either node then erases a revoked key, and tells the other. The destination gives the source a second's start, and enters the key as expired itself if it has to act. Keepers hear the owners of [shares](L33.md) in the same way.

**What is left.** Nobody knows the owner if the source loses its disk within those 2 s, or if both nodes lose theirs in turn. Such a key is dead at once, and is erased by its lifetime. Telling at the issue would cost a packet and a write for every rekey.

**Cost.** A page rewritten at the destination for keys that wait over 2 s.

**Test.** `keys_are_erased_although_the_masters_node_has_lost_its_disk` in `scripted/delivery/revocation.rs`.
