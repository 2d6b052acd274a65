# S1090: an IPsec tunnel gets no more keys once a child leaves its file

**Found by** a model testing the fixes to the tunnels.

**Promise.** A tunnel gets a key every `interval_s`, and [restarting the agent after a change](../../docs/tunnels.md#settings) interrupts no tunnel.

**How it showed.** Both files dropped one of two children, and both agents restarted. Every round ended with "no session came up under the new key" until `max_age_s`, in 3 of 3 runs. In a fourth, pings then failed for 3 s. With the files unchanged, keys went on. So they did in a build from before the fix of [S966](S966.md).
In one run with a renamed child inside another tunnel's subnet, that child lost every ping for the 30 s that it was watched.

**Cause.** `Agent::run` (`crates/tunnel/src/agent.rs`) fills `proven` with the live session's children, whether or not the file still has them. `note_children` (`crates/tunnel/src/devices/ipsec.rs`) adds them again at each look. `is_up` demands them all of each new key. The firewall goes by the new name, which is not among them.

**Fix.** A new key needs only children that the file names.

**The rest** was [S1113](S1113.md) and [K1092](K1092.md).

**Cost.** None: a new key waits for less.

**Test.** `bugs/cases/s1090_removed_child_stops_the_rekeys.py`.
