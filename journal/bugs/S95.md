# S95: a machine that had given way would not relieve its partner for a minute

**Found by** a model [testing](../reviews/ledgers-and-roles.md) the fix of [S81](S81.md), which caused it. No release had it.

**How it showed.** The active machine lost every other node for 3 s, and gave way. Nine seconds later its successor lost them. On real processes the site then refused every call for 47 s, beside a healthy standby. Release 0.2.0 missed none.

**Cause.** A machine counted the peers that it had given way for as out of its reach for a minute, however well they answered.

**Fix.** It remembers only a single peer, and forgets that one once its partner has kept asking about it for 3 s.

**Cost.** If both machines lose the same single peer within a minute, the second hand-over can take those 3 s. It took 1.4 s in one run on real processes.

**Tests.** `machines_that_lose_the_other_nodes_in_turn_each_give_way` in `crates/lab/sim/tests/scripted/bad_lines.rs`, and the one in `crates/site/core/src/machine/reach/history.rs`.
