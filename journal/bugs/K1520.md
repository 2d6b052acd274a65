# K1520: a key that a slave read while he was away is not finished once he is back

**Found by** the fault search, in seed 12094628405618, once it judged moved slaves' keys ([T781](T781.md)).

**How it showed.** A key's source loses its disk within 2 s of issuing it, so the destination never hears whose it is. The slave reads it under a token at another home, and comes back. It stayed on both disks until it expired, however many newer keys he read.

**Cause.** The source stopped naming the key as a stray once the slave lived at its destination. That node knew that the key was read, but not whose minute to count.

**Fix.** For a slave that has come back, the source goes on naming each read key, unless this run issued it and heard of the reading from the destination (`stock/ledger/strays.rs`).

**Cost.** After a restart of the source, such a slave's home stores one small record for each key that he had read in the last minute.

**Test.** `a_slave_that_is_back_moves_on_from_a_key_whose_owner_his_home_never_heard` in `crates/lab/sim/tests/scripted/endings.rs`.
