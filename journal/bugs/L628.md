# L628: after `take-over`, an old disk erases a key between two nodes that a retry has had

**Found by** a model checking a record of clients' calls.

**How it showed.** A master has a key, the slave's node has it too, and the master's node has that erased. The slave gets a final 400.

**Trigger.** One bad machine and one kill, so within the fault budget, with a true `take-over`.

1. An `enc_keys` with a token takes its key, and is refused for a slow sync. The disk is copied.
2. The retry gets that key.
3. The node starts on the copy while its recorder is down. The operator runs `take-over`, as `docs/recorders.md` says. The node raises `rolled-back`.

**Promises broken.** B1, B6, KEY3, DSK2 and DSK14. DSK45 excuses only a retry's new keys, and keys *within* the node.

**Cause.** The old disk has the key as `Promise::Unseen`, and only the recorder's deed says `is_renewed`. `Ruling::RolledBack` (`crates/site/core/src/stock/mod.rs:336-339`) calls `keep_what_was_given_up` (`stock/ledger/expiry.rs:69`). That saves keys that are withdrawn already, but leaves `Retries::unseen` and `once_unseen`. So `expire_unseen` (`stock/ledger/retries.rs:291`) withdraws the key 10 s later.

**The same mistake elsewhere.** L620 has the same root: a run trusts its own disk's word that no reply has carried a key. By the code, so does `take-over` of a standby that is behind, and `on_rivals_ceiling`, which calls the same function.

**Runs before the fix.** 3 of 3. The control, with the disk copied before the first call, held.

**Fix.** [No key is given up](../decisions/one-authority.md) because its call was refused, so no run trusts its own disk's word on that.

**Test.** `an_old_disk_keeps_a_refused_calls_key_that_a_retry_has_had_since` in `crates/lab/sim/tests/scripted/mid_call.rs`.
