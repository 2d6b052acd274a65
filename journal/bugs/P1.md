# P1: new connections are closed with no answer

**Found by** a model testing the node under stress.

**How it showed.** Of 300 callers that connected beside four busy loops, many were closed. The project's own audit failed on this.

**Cause.** Handshakes ran at niceness 10, and one that had waited 0.5 s for its turn was closed.

**Fix.** Both are gone. In a rush the newest caller still goes first, and a caller has its 10 s.

**Cost.** On one core, a storm of handshakes now takes up to half of it from connected callers.

**Test.** `a_caller_who_waits_long_for_its_turn_is_not_turned_away` in `crates/site/https/src/door.rs`.
