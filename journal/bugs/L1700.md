# L1700: after a restore of every node, a stray copy that takes a dead machine's place loses the keys that only it had

**Known issue.** If every machine is restored but a stray copy of a standby, and that standby is down when the copy is heard again, the copy's disk is overwritten, and a key that only it had is lost. That is past the fault budget.

**Found by** a model testing its fix of [L78](L78.md), of which this is a remainder. It has been shown only in virtual time.

**Cause.** Only a stopped copy offers its keys. With its original down, nothing stops this one. It follows the restored machine, and is sent that one's disk, as any standby is.

**What a fix would take.** A process would offer its keys before it follows, and wait for the answer. Every returning machine would then wait for each stock's other end, or keep its old keys in memory until that had answered.

**Test.** `it_would_come_back_although_the_copys_original_has_died_meanwhile` in `crates/lab/sim/tests/scripted/copies/leftovers.rs`, which is expected to fail.
