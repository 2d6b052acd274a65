# K2441: each restart of the master's node starts a key's lifetime again

**Known issue.** A key never expires while its master's node restarts more often than `key_lifetime_s`. A stray copy of a machine can bring back an expired key likewise.

**Found by** a model listing what release 0.5.0 left open, in the threat model's limits.

**Cause.** `HeldKey::since` is only in memory, and `Terms::expiry` (`stock/ledger/terms.rs`) counts from the load. No clock is trusted across a restart.

**A fix to try.** Only downtime cannot be counted. Have the source stamp each key with its lifetime and its time of issue, in running time that adds up across runs, as `Age` in `stock/ledger/renewal.rs` does. Its deed must carry both, in `Rider`, since `Facts::seal` covers every field. A rise must still reach waiting keys, and a lost count must err long. That changes the stored formats. It would also end [K2403](K2403.md) and [K2531](K2531.md).

**Test.** `a_key_would_expire_although_its_masters_node_restarts_often`, in `crates/lab/sim/tests/scripted/delivery/ages.rs`. None shows the stray copy.
