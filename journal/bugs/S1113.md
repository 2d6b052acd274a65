# S1113: an IPsec tunnel stops if a child leaves only one end's file

**Known issue.** If an IPsec child is taken out of only one end's file, the whole tunnel gets no new key, and is stopped at `max_age_s`. Take it out at both ends within that time.

**Found by** a model testing the second fixes to gateways and tunnels.

**Promise.** [Restarting the agent after a change](../../docs/tunnels.md#settings) interrupts no tunnel.

**How it showed.** The slave's file dropped one of two children, and its agent restarted. The master then stopped the tunnel at `max_age_s`. With the file unchanged, keys went on.

**Cause.** It is the remainder that [S1090](S1090.md) names. `start_children` and `is_up` (`crates/tunnel/src/devices/ipsec.rs`) demand each proven child that this end's file has, until the tunnel has no key.

**Fix to try.** Stop demanding a child that the other end has refused for its selectors under a new session, or that has failed several rounds in which the others came up.

**Test.** `bugs/cases/s1113_child_removed_at_one_end.py`.
