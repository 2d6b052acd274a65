# L1703: after a restore of every node, a copy that was stopped before `finalise` never offers its keys

**Known issue.** If every machine is restored during an upgrade from 0.4.0, a key that only a stopped copy has gets 400, even after `finalise`. That is past the fault budget, and 0.4.0 loses the key too.

**Found by** a model that tested the fix of [L78](L78.md) and had not written it, on real processes.

**Cause.** A copy offers its keys only once its own map has the new protocol. `finalise` reaches only the machines that the map lists, and the stopped copy kept its old map.

**What a fix would take.** The partner would tell a stopped copy that the protocol is in force, or ask it for its keys.

**Test.** `it_would_come_back_although_the_copy_is_not_told_of_that` in `crates/lab/sim/tests/scripted/copies/many_leftovers.rs`, which is expected to fail.
