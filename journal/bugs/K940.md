# K940: an IPsec gateway's connection from before the guard goes on in clear

**Found by** a model testing the clients and connectors.

**Promise.** The [firewall](../../docs/tunnels.md#strongswan) drops what the gateway itself sends to `remote_ts` in clear, from any address, but for answers. A tunnel stops when its agent first starts.

**How it showed.** A program on the gateway connected to the far subnet, as a logger would. After `--guard` and the agent's start, its next line still arrived in clear, in 3 of 3 runs. One that connected after the guard got nothing through, in 2 of 2.
There is no firewall before the agent is first installed, or after a flush with no agent.

**Cause.** It is a remainder of [K642](K642.md). `NEVER_TUNNELLED` (`crates/tunnel/src/devices/table.rs`) takes every TCP packet but a first SYN for an answer.
By reading, with the kernel's ESP such a connection stays in clear once the tunnel is up, since its source is outside `local_ts`.

**Fix.** Each writing of the table lists the machine's own connections to far subnets, by `ss`, and their packets count as no answers.

[K967](K967.md) and [S968](S968.md) changed which are listed, and when.

**Rejected.** `ct direction` turns on connection tracking for all that the gateway forwards. A list of listeners would shut out one that starts after the guard.

**Cost.** One run of `ss` a second at an IPsec gateway.

**Test.** `bugs/cases/k940_connection_from_before_the_guard.py`, which showed the bug before the fix.
