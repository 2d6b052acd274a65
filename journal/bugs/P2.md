# P2: a call is held for a second as a node starts

**Found by** a model testing calls under faults.

**How it showed.** A call that came just after a start waited up to 1 s.

**Cause.** The ports listened from the start, and nothing accepted until the node had heard what it had missed.

**Fix.** They are bound at the start, so that a conflict shows before the node joins, and listen only afterwards. Until then a caller is refused its connection, and can try the other machine.

**Test.** `a_starting_node_takes_no_connection_until_it_can_answer` in `crates/keybraid/tests/processes/daemon/service.rs`.
