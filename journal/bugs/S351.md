# S351: a retry waited for pads that no keeper would send

**Found by** [a test of lost sites](../reviews/lost-sites.md), on real processes, with two sites that recover to each other.

**How it showed.** A retry for a key within a recovered site got `catching_up` with every node running, once its slave had left the recovery node.

**Cause.** That node still had the wrap, and asked for its pads. Keepers send those only to the slave's present home.

**Fix.** A node opens a wrap only while the slave lives there. Otherwise it asks the site for the key, as any other does.

**Test.** `a_retry_whose_slave_has_left_the_recovery_node_gets_its_key_from_the_site` in `crates/lab/sim/tests/scripted/recovery.rs`.
