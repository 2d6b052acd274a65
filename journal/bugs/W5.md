# W5: after a lost disk, a master's retry got new keys

**Found by** a model that recorded clients' requests and checked them against the promises.

**How it showed.** A master's node lost its disk between an `enc_keys` call and the retry under the same `Idempotency-Key`. The retry got other keys, and the first ones were wasted.

**Cause.** The token was only on the master's node's disk, so keys came back without it.

**Fix.** A machine with no follower first has the destination store a **memo**, which ties each key to the token. The destination lists its memos when ledgers are compared, and no stock serves before that.
So the retry finds its keys, or gets `catching_up` while they are shipped again. They are entered in the trail anew, since that went with the disk. [L33](L33.md) uses the same memos.

The memo goes before the node's own write, and not beside it. Otherwise a crash could leave a token that a retry is answered from, and that no other disk has.

**Limits.** A key that is finished has no memo, so a stray retry after that and a lost disk gets new keys, as it does after a restart. The master has had the first, and giving it again would mean keeping a used key on a disk.
[W56](W56.md) covers keepers that are down or no longer neighbours, a second start and a slave that has moved.

**Cost.** A round trip, a sync and a record at the destination, for each call with a token at a lone machine.

**Tests.** `a_masters_retry_gets_the_same_keys_after_its_node_has_lost_its_disk` in `scripted/keepers.rs`, and `a_lost_disk_loses_no_key_within_its_node_and_no_masters_token` on processes. The checker no longer lets a restart excuse new keys while the first ones wait.
