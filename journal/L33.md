# L33: one empty disk loses a key between two applications of one node

**Found by** a model testing stale processes and old disks. **Open, and not attempted.**

**How it shows.** A master takes a key for a slave at its own node, which has no standby. The node comes back with an empty disk, and the slave gets 400.

**Cause.** Any other key is on the disks of two nodes. This one never crosses a link, so it has one copy.

**Fix to try.** Before the reply, store it at two neighbours as XOR shares, and fetch those after a lost disk. That costs twice its length in link key, and a round trip. Until then only a standby gives it a second copy.

**Test.** `a_key_between_two_applications_of_one_node_survives_its_disk` in `crates/keybraid/tests/processes/open_bugs.rs`, which is expected to fail.
