# L783: a raise of the lifetime is lost, and the slave gets 400

**Open, with no test in CI yet.** A raise of the lifetime is lost, and the slave gets 400: `search --seed 4398143512595`.

**Found by** a model reading the journal against the code.

**Where.** `ledger/terms.rs:141,237`, at `39c58c8e`.
