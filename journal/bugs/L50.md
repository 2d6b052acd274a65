# L50: a node forgot, or never noted, that a slave uses SKIP

**Found by** a model testing the clients. The master got a single-path key and the slave a final 401, after `/capabilities` had been answered by a machine with no role, or the slave's node had lost its disk.

**Cause.** Only the slave's node stored the name, lazily, and the reply did not depend on that. See [L21](L21.md).

**Fix.** The first SKIP call is answered once the name is durable, and otherwise gets 503. The name spreads over the links, each session repeats all that are known, and every node stores them.

**Cost.** A record at every node for each such application. A node that lies can have any slave treated as one that refuses one path, until that is enrolled to accept it.

Since [L21](L21.md)'s fix no name is added, and those of release 0.4.0 spread only until `finalise`.

**Test.** `it_is_still_known_and_spared_after_…` in `crates/lab/sim/tests/scripted/delivery/blind.rs`.
