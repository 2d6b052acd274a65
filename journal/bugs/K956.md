# K956: two agents overwrite each other's firewall if each file is at the top of a volume

**Found by** a model testing the fixes to the clients and tunnels.

**Promise.** The [firewall](../../docs/tunnels.md#the-firewall) drops a tunnel's traffic that is about to leave in clear, and outlives its agent.

**How it showed.** Two agents with different certificates each had their file in a `tmpfs` of their own, as a mounted secret is. With strongSwan down, about half of 60 packets crossed the wire in clear, in 3 of 3 runs. With different paths none did.

**Cause.** It is a remainder of [K942](K942.md). `Firewall::new` (`crates/tunnel/src/devices/firewall.rs`) tells containers apart by the inode number of the folder, which is unique only within a file system. The top of each `tmpfs` has 1, and that of each ext4 volume 2. `is_left_over` deletes a table that shares either mark.

**Fix.** The table's name has four marks: two paths, the agent's name, and what it guards. An earlier run's table shares a path, and one of the other two. Inodes are no longer used.

**Cost.** Whoever changes both the name and the subnets at once must delete the old table.

**Test.** `bugs/cases/k956_containers_volumes_share_an_inode.py`, which showed the bug before the fix.
