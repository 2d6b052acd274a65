# W606: a finished key is given out again at its slave's next home

**Known issue.** A finished key is given out again at its slave's next home.

**Found by** a model testing the core.

**What happens.** Bob reads a key at `east`, which from then on answers 400 for it. Six seconds later he is moved to `south`. There `dec_keys` gives him the key again, with 200, although `east` is running and is asked. The reply is marked as a possible repeat. The script also tries a key that was read under an `Idempotency-Key`, and that was not given out again.

**Trigger.** The master's node has not heard of the reading when the slave moves. In the script the one line between the pair's two nodes is cut. Nothing crashes, and the move exits with 0.

**Promise broken.** A key that was read "is finished. `dec_keys` gets 400", and a 400 is final. Only a crash may forget a reading, from its last 0.6 s (`docs/api.md#lost-replies`). A key that one node has finished is erased, and not served (`docs/protocol.md#comparing-ledgers`).

**Cause.** `crates/site/core/src/stock/forwarding.rs:460` (`absence`) lets only the *source* say `Finished`. The former home, which finished the key itself, says `Lacking`. The source ships its stale copy. `Seeker::admit` and `for_slaves.rs` (`examine`) also serve the first copy that arrives, and a `Finished` that comes after it is ignored (`on_sighting`).

**The same mistake elsewhere** (read, not run). After a recovery, every reading that the lost site had yet to report is forgotten. That is up to 1.4 s of them in health (`ledger_sync.rs`, `REPORT_DELAY`), not 0.6 s, and has no limit if the master's node was down.

**Fix to try.** Let a destination say `Finished` for an ID at or below its watermark that it lacks, and pass that on as a visit. Serve a guest only once each former home that answers has done so. State the recovery's case in the manual, or send readings to the recorder.

**Runs.** `w606_finished_key_follows_its_slave.py`: shown in 3 runs of 3. The control held.
