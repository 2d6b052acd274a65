# S966: a new IPsec child stops its tunnel after a boot

**Found by** a model testing the fixes to the clients and tunnels.

**Promise.** When a child is added to the file, [the others go on](../../docs/tunnels.md#what-holds).

**How it showed.** West's agent and strongSwan started afresh with a second child. The tunnel had no key for 20 s, in 3 of 3 runs, and came back within 5 s without that child. A restart of the agent alone, just after its first key, did the same once.

**Cause.** It is a remainder of [S645](S645.md). `note_children` (`crates/tunnel/src/devices/ipsec.rs`) awaits only the children that a live session lacks at the first look. With no session, all are required.

**Fix.** One rule replaces the awaited children: a key needs some child, and each that has been up since the tunnel last had no key.

**Cost.** A child that fails once at a tunnel's first key now waits for the next key, where the whole round used to be tried again.

**Tests.** `bugs/cases/s966_new_child_and_a_boot.py`.
