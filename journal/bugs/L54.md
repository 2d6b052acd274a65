# L54: a delivery at the master's node vanished in a crash, and was not listed as in doubt

**Found by** a model testing the clients. The slave had moved to its master's node, and `audit verify` took the `issued` entry there as settling the key.

**Cause and fix.** As [L31](L31.md): no reply leaves before its entry is durable, so there is no doubt to list.

**Test.** `a_crash_just_after_a_moved_slave_has_a_key_…` in `crates/lab/sim/tests/scripted/delivery/evidence.rs`.
