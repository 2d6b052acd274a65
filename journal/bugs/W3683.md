# W3683: a node goes on after a failed sync of its next storage key

It syncs the file again a second later, and then goes on to that key. If the kernel had dropped a file that was written by hand, a power cut would take the key. `keybraid storage-key` has synced its own before the node sees it. It is what the fix of [W3740](W3740.md) leaves.

**Found by** a model testing the fix of [W2741](W2741.md).

**Promise.** DSK5: a node never retries a failed sync.

**Cause.** `keep_changing_keys` in `crates/site/node/src/custody.rs` tries every step again. A failed sync of `crossings.db-wal` after SIGTERM is not reported either, though SQLite keeps that log for the next start.

**Fix.** That failure fails the store, as a tip's does, so the node stops and stays down. The gateway's log needs nothing, since each of its commits was synced before.

**Cost.** A node stops for a failed sync on its key's device, although its data's may be sound.

**Test.** `of_the_next_storage_key` in `bugs/cases/w3740_failed_sync_at_a_start.py`, which failed without the fix.
