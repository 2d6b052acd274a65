# A480: one operator's 65th revocation never reached a node that had been off

**Found by** a model testing [two-person control](../reviews/approvals.md), before its release. With a node off, one operator revoked 70 applications. Once back, the node gave keys to the last of them, even after an approved change.

**Cause.** Each revocation was an edition until an approved change took it in. Nodes pass on 64 editions, and a command reads 16.

**Fix.** An operator's revocation repeats its earlier ones, and takes their place.

**Test.** `a_machine_that_was_off_hears_of_any_number_of_one_operators_revocations` in `processes/approvals.rs`.
