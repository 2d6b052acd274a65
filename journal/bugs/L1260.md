# L1260: a disk that is lost in a blackout takes its last audit entries with it

**Known issue.** A recorder keeps its copies of `issued` and `delivered` entries in memory for up to 400 ms. If it crashes in that time, and the node loses its disk before it has sent them again, no trail says who got those keys. A node with no recorder at all keeps only its latest 100,000 entries for the next.

**Found by** the model that found [L1081](L1081.md), by reading.

**Promise broken.** The record of who got a key outlives one lost disk (`docs/storage.md#the-audit-trail`).

**Cause.** A reply with no `Idempotency-Key` waits for the recorder's confirmation, and not for its sync (`core/src/machine/recorder/session.rs`). The limit is `MOST_WAITING` in `core/src/trail_copies.rs`, which bounds memory.

**Test.** `a_recorder_has_who_got_a_key_although_it_crashes_as_the_disk_is_lost` expects the failure. The limit has no test.

**Tried.** [A patch](../unfinished/L1260-wait-for-the-sync.patch) holds each confirmation until the recorder has stored the entries before it. The test then holds.
But every call then waits for the recorder's disk, as only those with a token do now. It was not run against the scenarios or the timed tests, so it is not in.
