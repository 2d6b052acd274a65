# S1113: an IPsec tunnel stops if a child leaves only one end's file

**Found by** a model testing the second fixes to gateways and tunnels.

**Promise.** [Restarting the agent after a change](../../docs/tunnels.md#settings) interrupts no tunnel.

**How it showed.** The slave's file dropped one of two children, and its agent restarted. The master then stopped the tunnel at `max_age_s`. With the file unchanged, keys went on.

**Cause.** It is the remainder that [S1090](S1090.md) names. `start_children` and `is_up` (`crates/tunnel/src/devices/ipsec.rs`) demand each proven child that this end's file has, until the tunnel has no key.

**Fix.** The master gives up a child that the other end refuses. Either end waits only for the children that an older session still carries, so the slave keeps the new key once the master has ended that session. [S1280](S1280.md) covers the loss of that word.

**What failed.** Giving a refused child a second session stopped the whole tunnel for a second: the slave had kept the key that the master then withdrew.

**Cost.** A child that is refused once, for a passing reason, passes nothing until the next key. It used to stay under the old one. Nothing was timed.

**Test.** `bugs/cases/s1113_child_removed_at_one_end.py`.
