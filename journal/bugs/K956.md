# K956: two agents overwrite each other's firewall if each file is at the top of a volume

**Known issue.** Two agents in containers on one network remove each other's firewall if their files have the same path, each at the top of its own file system. Give the files different paths.

**Found by** a model testing the fixes to the clients and tunnels.

**Promise.** The [firewall](../../docs/tunnels.md#the-firewall) drops a tunnel's traffic that is about to leave in clear, and outlives its agent.

**How it showed.** Two agents with different certificates each had their file in a `tmpfs` of their own, as a mounted secret is. With strongSwan down, about half of 60 packets crossed the wire in clear, in 3 of 3 runs. With different paths none did.

**Cause.** It is a remainder of [K942](K942.md). `Firewall::new` (`crates/tunnel/src/devices/firewall.rs`) tells containers apart by the inode number of the folder, which is unique only within a file system. The top of each `tmpfs` has 1, and that of each ext4 volume 2. `is_left_over` deletes a table that shares either mark.

**Fix to try.** Remove a table only if it guards an interface or a subnet of this file, or has both marks. That also mends [S965](S965.md). Adding the device number would mend only this one.
