# L120: a node with a new disk could be retired before it had its facts back

**Found by** a process test, which failed on a busy machine.

**How it showed.** `west` came back with an empty disk while one witness was down. `retire-node west`, run at once, succeeded, although a key between two of its former applications was still waiting.

**Cause.** A sole machine relays, and so counts as active, before a view admits it. Only then does it get its [recorder's](../decisions/recorders.md) facts, so until then it reported no keys.

**Fix.** A removal waits for up to 10 s for the machine to be admitted, and is otherwise refused.

**Test.** `a_node_that_waits_for_its_recorder_does_not_retire` in `crates/keybraid/tests/processes/last_copies.rs`.
