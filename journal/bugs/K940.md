# K940: an IPsec gateway's connection from before the guard goes on in clear

**Known issue.** A TCP connection that an IPsec gateway opened to a far subnet with no tunnel and no firewall goes on in clear under the firewall, while strongSwan is down.

**Found by** a model testing the clients and connectors.

**Promise.** The [firewall](../../docs/tunnels.md#strongswan) drops what the gateway itself sends to `remote_ts` in clear, from any address, but for answers. A tunnel stops when its agent first starts.

**How it showed.** A program on the gateway connected to the far subnet, as a logger would. After `--guard` and the agent's start, its next line still arrived in clear, in 3 of 3 runs. One that connected after the guard got nothing through, in 2 of 2.
There is no firewall before the agent is first installed, or after a flush with no agent.

**Cause.** It is a remainder of [K642](K642.md). `NEVER_TUNNELLED` (`crates/tunnel/src/devices/table.rs`) takes every TCP packet but a first SYN for an answer.
By reading, with the kernel's ESP such a connection stays in clear once the tunnel is up, since its source is outside `local_ts`.

**Fix to try.** Spare only packets from a port that has a listener, which the agent can read from the kernel at each renewal. Or use `ct direction reply`, with `notrack` for what is forwarded.
