# L24: the key that a slave asked for waited behind a backlog

**Found by** a model testing the core. After a lost disk it took 87 s, and could expire meanwhile.

**Cause.** Owed keys went newest first, asked for or not, and each round scanned them all.

**Fix.** Keys that a slave asks for go first. A round looks at the next 1,024.

**Test.** `the_key_that_a_slave_asks_for_goes_ahead_of_a_backlog` in `crates/lab/sim/tests/scripted/delivery/resending.rs`.
