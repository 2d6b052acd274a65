# K942: two agents in containers overwrite each other's firewall

**Found by** a model testing the clients and connectors.

**Promise.** The [firewall](../../docs/tunnels.md#the-firewall) drops a tunnel's traffic that is about to leave in clear, and outlives its agent.

**How it showed.** Two agents with different certificates ran in mount namespaces of their own, as containers on the host's network do. With strongSwan down, 21 to 43 of 60 packets for the first one's far subnet crossed the wire in clear, in 3 of 3 runs. With different paths none did, in 2 of 2. Release 0.3.0 held.

**Cause.** [S646](S646.md)'s fix. `Firewall::marks` (`crates/tunnel/src/devices/firewall.rs`) names the table after the paths of the file and of `state`, and each agent writes it whole every second. Release 0.3.0 named it after the certificate.
By reading, one shared path is enough, such as the default `state`, since `is_left_over` then deletes the other's table. An agent that stops loses its guard for good.

**Fix.** One mark now covers the inode of the file's folder, and the other the agent's name. A container differs in both, while a moved file or a new identity keeps one.

That was not enough: [K956](K956.md) has the present rule.

**Cost.** Nothing that a rekey waits for.

**Test.** `bugs/cases/k942_two_agents_share_a_table.py`, which showed the bug before the fix.
