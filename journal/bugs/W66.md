# W66: a key that ended first at the slave's node was never recorded as expired

**Found by** a model testing the clients. The master's node had restarted, which renews a key's lifetime there, and the trail had only `issued`.

**Cause.** That of [L74](L74.md): the source heard only that the key was finished.

**Fix.** The source now hears that the key was dropped, and whether its slave may have had it, and records it. If the source is gone, the slave's node does.

**Cost.** None beyond L74's.

**Tests.** `a_key_that_ends_first_at_the_slaves_node_…` and `the_slaves_node_ends_the_keys_of_a_source_that_is_gone` in `crates/lab/sim/tests/scripted/delivery/dropped.rs`.
