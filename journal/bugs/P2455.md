# P2455: while a revocation crosses a healed cut, pairs that it does not name get `catching_up`

**Known issue.** That is each pair with the node that is ahead, or with one that cannot be reached. It lasts until the edition has arrived.

**Found by** a model listing what release 0.5.0 left open, as the cost of [A2200](A2200.md)'s fix.

**Cause.** A greeting has only a checksum of its sender's revocations (`crates/site/node/src/engine/greetings.rs`). So a node that is behind cannot tell whom they name, nor whether a silent node has them.

**A fix to try.** Send the revocations themselves ahead of the edition. A large CRL would still take its time.

**Test.** `bugs/cases/p2455_revocation_holds_up_a_bystander.py`.
