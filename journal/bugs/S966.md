# S966: a new IPsec child stops its tunnel after a boot

**Known issue.** If the master boots with a new IPsec child that the other end lacks, the whole tunnel stops until both have it.

**Found by** a model testing the fixes to the clients and tunnels.

**Promise.** When a child is added to the file, [the others go on](../../docs/tunnels.md#what-holds).

**How it showed.** West's agent and strongSwan started afresh with a second child. The tunnel had no key for 20 s, in 3 of 3 runs, and came back within 5 s without that child. A restart of the agent alone, just after its first key, did the same once.

**Cause.** It is a remainder of [S645](S645.md). `note_children` (`crates/tunnel/src/devices/ipsec.rs`) awaits only the children that a live session lacks at the first look. With no session, all are required.

**Fix to try.** Count a key as in use once any child is up under it, unless the session before had more.
