# K942: two agents in containers overwrite each other's firewall

**Known issue.** Two tunnel agents that share a network namespace, and have their files at the same paths in separate containers, overwrite each other's firewall. Each one's traffic then leaves in clear about half of the time that its device is down.

**Found by** a model testing the clients and connectors.

**Promise.** The [firewall](../../docs/tunnels.md#the-firewall) drops a tunnel's traffic that is about to leave in clear, and outlives its agent.

**How it showed.** Two agents with different certificates ran in mount namespaces of their own, as containers on the host's network do. With strongSwan down, 21 to 43 of 60 packets for the first one's far subnet crossed the wire in clear, in 3 of 3 runs. With different paths none did, in 2 of 2. Release 0.3.0 held.

**Cause.** [S646](S646.md)'s fix. `Firewall::marks` (`crates/tunnel/src/devices/firewall.rs`) names the table after the paths of the file and of `state`, and each agent writes it whole every second. Release 0.3.0 named it after the certificate.
By reading, one shared path is enough, such as the default `state`, since `is_left_over` then deletes the other's table. An agent that stops loses its guard for good.

**Fix to try.** Also name the table after the file's `cert` or its tunnels' names, and take a table for a left-over only if its `meta time` shows that nobody renews it. Or hold an abstract Unix socket of each mark's name, which belongs to the network namespace, and refuse to start without it.
