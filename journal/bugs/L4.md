# L4: keys that were read crowded out one that was not

**Found by** a model testing the delivery of keys. A slave lost one reply, read a quota of later keys under tokens, and got 400 for its retry.

**Cause.** A key joined the queue for being finished when its reply was written, whether or not it was read. The checker and the audit excused the loss.

**Fix.** Only keys that were read under a token join it (`ledger/read.rs`). A key with no evidence of reading ends by its lifetime or a revocation. The checker's `moved-on` excuse is deleted.

**Cost.** A client that never gives evidence leaves keys on both disks for their lifetime. They count in the master's ten quotas, which by default allows about 27 a second.

**Test.** `no_later_keys_finish_one_that_was_not_seen_to_be_read`, `a_master_whose_slave_never_shows_…` in `crates/lab/sim/tests/scripted/delivery/repeats.rs`.
