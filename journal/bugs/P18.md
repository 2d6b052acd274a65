# P18: a moved slave's `dec_keys` was refused as `overloaded`

**Found by** a model testing the delivery of keys. It collected a backlog of 9,856 keys, one batch at a time.

**Cause.** A node keeps 8,192 searches, and kept each for 2 s although its key had come.

**Fix.** A search ends when its key arrives. A call that still finds no room waits, and then gets `catching_up`, like any whose key is on its way.

**Test.** `a_slave_with_a_long_backlog_is_never_refused_as_overloaded` in `crates/lab/sim/tests/scripted/delivery/moved.rs`.
