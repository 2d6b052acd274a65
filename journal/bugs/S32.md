# S32: with few open files, idle connections bury others' health checks

**Found by** a model testing the fixes to revocation and the server.

**How it showed.** Under a limit of 1,024 files, 500 idle connections a second from one address left `/readyz` unanswered for another. The release passed.

**Cause.** [S5](S5.md) and [S25](S25.md) together: a full listener stopped accepting until its oldest stranger had had 250 ms, and addresses do not take turns in the kernel's queue.

**Fix.** Only a stranger whose TLS hello has come gets that long. A silent one gets 10 ms.

**Test.** `only_a_stranger_that_has_begun_holds_up_newcomers` in `crates/site/https/src/strangers.rs`.
