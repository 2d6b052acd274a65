# S968: an IPsec gateway's answers stop when their server stops listening

**Known issue.** If a server on an IPsec gateway stops listening, its open TCP sessions from a far subnet to an address outside `local_ts` hang.

**Found by** a model testing the fixes to the clients and tunnels.

**Promise.** The firewall [spares answers by TCP](../../docs/tunnels.md#strongswan) from an address outside `local_ts`.

**How it showed.** A server accepted a connection and closed its listener, as a one-shot server or a draining one does. What it sent 3 s later never arrived, in 3 of 3 runs. It arrived with the listener open, and with the build before the fix.

**Cause.** [K940](K940.md)'s fix. `dialled_in` (`crates/tunnel/src/devices/connections.rs`) takes every connection whose port has no listener for one that the machine has opened.

**Fix to try.** No new connection can be opened in clear once the table is up. So look only when it has to be created, and afterwards only drop ports from that list.
