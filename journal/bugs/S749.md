# S749: adding a child to an IPsec tunnel stops the children that were up

The same bug as [S645](S645.md), whose page says where it stands.

**Found by** a model trying what others' public reports describe.

**What happens.** After one agent restarts, 11 of 150 pings come back. The tunnel stays down until the other end has the change too, and for up to 30 s more, which is the master's pause. Each try spends a key.

**Trigger.** No fault. One end adds `children.lab` to tunnel.toml and restarts its agent. The other end, often another team, has yet to.

**Promise.** TUN4: "After changing it or a certificate, restart the agent, which interrupts no tunnel". TUN14 says that a key with no session leaves the one before in force.

**Cause.** crates/tunnel/src/devices/ipsec.rs:242-249 and 352. `is_up` wants every child of the *present* file, also in the session that the last run began. So `audit` says that the session "has gone from the device", and the agent ends it.

**Elsewhere (read, not run).** Renaming a child does the same, and so does one child that the far end closes or refuses.

**Fix to try.** Count a key as up once any child is under it, and report the missing ones as failures. At least, keep the children's names in the record, and audit by those.

**Runs.** 3 of 3, and once by hand. The control, a restart with no change, holds.
