# A1: a revoked name's keys came back when it was enrolled again

**Found by** models testing access and the operator's commands. If the master's node had restarted or was down, the slave was given a thief's keys, and the old token fetched them too.

**Cause.** Revocation was a one-time erasure, by owners that only one run's memory held.

**Fix.** Both names' revocation counts are in the ID's tag, so old keys are dead whatever a node remembers. Owners and counts are stored in the key's page 2 s after the issue, and a sweep erases keys whose count has risen. A retry token belongs to the counts that it was first used at. Keys of store format 4 keep their tag, and count as issued at the upgrade's counts, which each stock stores and gives to a peer that has lost its disk.

**Cost.** A thief's key that was already waiting at the upgrade cannot be told apart. A source that has yet to hear of a revocation issues keys that the slave's node will refuse. A key whose source crashed within 2.6 s of issuing it is dead at once, but stays on disk for its lifetime.

**Test.** `crates/lab/sim/tests/scripted/delivery/revocation.rs`. The fault search now draws revocations.
