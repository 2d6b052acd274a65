# A787: any two nodes can feign a recovery, and choose an `up_to` that no true one outranks

**Open, with no test in CI yet.** Any two nodes can feign a recovery, and choose an `up_to` that no true one outranks. Read, not run.

**Found by** a model reading the journal against the code.

**Where.** `recovery/news.rs:97`, at `39c58c8e`.
