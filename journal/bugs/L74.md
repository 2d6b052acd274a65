# L74: a rise of the lifetime was lost while the slave's node was silent

**Found by** a model testing the clients. The slave's node erased a waiting key by the old setting, the master's node then erased its good copy, and the slave got 400. A keeper lost its share in the same way.

**Cause.** A destination finished a key by its own clock, and its source could not tell that from a collection.

**Fix.** The destination erases only the bytes, and keeps the ID with all that it knows of the key (`ledger/dropped.rs`). It tells the source which lifetime the key has had, again in each session. The source sends the key again if it has promised a longer one, and otherwise ends it as expired. A key that comes back is marked as a possible repeat, and keeps its tokens.

**Not done.** Listing such keys merely as missing would have a source that had been down for an hour ship its whole backlog again, since its restart renews every key.

**Cost.** One new message. A slave that asks for an expired key gets 503, not 400, until its node hears the master's, or that is retired or has been silent for 30 days more. A key that comes back costs link key, and has one copy until then.

**Tests.** `crates/lab/sim/tests/scripted/delivery/dropped.rs`.
