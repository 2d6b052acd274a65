# S645: adding a child to an IPsec tunnel stops the whole tunnel

**Found by** a model testing the clients.

**What happens.** The operator adds a second child to the master's `tunnel.toml`, and restarts its agent. The agent ends the working session at once, with "its key or its session has gone from the device". Every new round then fails, so the first child's traffic is down until the other end has been changed too. With the slave changed first, its agent also ends the session, and then reports `keyed 0` while traffic passes under a key on trial.

**Trigger.** No fault. A change of the file, and the restart that the manual asks for.

**Promise broken.** docs/tunnels.md, "After changing it or a certificate, restart the agent, which interrupts no tunnel" (TUN4, TUN15).

**Cause.** `audit` judges the session that is in force by the children of the new file (crates/tunnel/src/devices/ipsec.rs:242-249 and 352). That session began with fewer, so two looks miss, and custody stops the tunnel (protocol/custody.rs:192). A new key then needs every child, which the other end does not have yet.

**The same mistake elsewhere.** From reading: a child that is renamed. After a child is removed at one end, the other end sees no new key come up.

**Runs.** 2 of 2: about 17 of 20 pings were lost in the 10 s between the two restarts. The control, which only restarts the agents, holds.

**Fix.** The children that the session lacks when an agent starts are awaited: no look and no round needs them until they have been up. So the others go on, whichever end is changed first.

**Cost.** A child that died while the agent was down comes back only with the next key. A child that is removed at one end still stops the tunnel until the other end agrees.

**Test.** `bugs/cases/s645_new_child_stops_the_tunnel.py`, which showed the bug before the fix.
