# L2001: after a restart, a busy pair loses a key that its slave has only just read or asked for again

**Found by** the fault search, as seed 579 of an earlier build. A model traced it. The order of commits only moved its timing.

**Promise broken.** A slave that drops a reply gets the key again under his token, until a quota of later ones crowds it out (`docs/api.md#lost-replies`).

**Cause.** The order in which a pair's keys were read is not stored, so a restart put them in the order of their IDs. At its quota, the pair's next reading then ended the lowest, however lately he had wanted that. With the default quota, that takes 170 keys a second.

**Fix.** A loaded or restored key may have been the last that he wanted. So none is crowded out until the run has itself seen a quota of readings (`Pair::reads` in `stock/ledger/read.rs`). Storing the order would have cost a write for each repeat, and not outlasted an old disk.

**Cost.** Each restart lets such a pair keep another quota of keys, for at most its minute of reading on.

**Test.** `a_restart_crowds_out_no_key_that_its_slave_has_lately_wanted` in `crates/lab/sim/tests/scripted/delivery/repeats.rs`.
