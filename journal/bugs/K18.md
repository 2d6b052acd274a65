# K18: a SKIP master's key went whole through one relay after its slave moved

**Found by** a model testing the clients. The slave asked by ETSI 014 at a home with one path, and the former home sent the key over it.

**Cause.** Only the source's copy of the key said that its master could not have taken it so.

**Fix.** A SKIP master is noted before its first key, and every node knows, as in [L50](L50.md). The slave's node then allows no holder one path.

**Cost.** That holds for all of that master's keys, even those that it got by ETSI 014. Its slave gets 503 until there are two paths, or the master is enrolled to accept one.

**Test.** `a_blind_masters_key_never_takes_one_path_unless_it_accepts_that` in `crates/lab/sim/tests/scripted/delivery/moved.rs`.
