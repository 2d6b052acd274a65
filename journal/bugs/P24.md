# P24: a stopping machine said `overloaded`, so its callers stayed

**Found by** a model testing the core.

**How it showed.** A machine with a slow disk got SIGTERM and handed over. Until it had closed its disk it refused calls as `overloaded`, which clients seldom take to the partner, and rekeys were missed. It was new with [S43](S43.md)'s fix.

**Cause.** That was the answer for any call that the engine never took.

**Fix.** It is `catching_up`, which clients take to the other machine at once. That costs nothing.

**Test.** `a_call_that_outlives_the_engine_is_sent_to_the_other_machine` in `crates/site/node/src/engine/handle.rs`.
