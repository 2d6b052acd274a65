# S968: an IPsec gateway's answers stop when their server stops listening

**Found by** a model testing the fixes to the clients and tunnels.

**Promise.** The firewall [spares answers by TCP](../../docs/tunnels.md#strongswan) from an address outside `local_ts`.

**How it showed.** A server accepted a connection and closed its listener, as a one-shot server or a draining one does. What it sent 3 s later never arrived, in 3 of 3 runs. It arrived with the listener open, and with the build before the fix.

**Cause.** [K940](K940.md)'s fix. `dialled_in` (`crates/tunnel/src/devices/connections.rs`) takes every connection whose port has no listener for one that the machine has opened.

**Fix.** Connections are listed when an agent starts or finds no table, and afterwards the list only shrinks.

**Cost.** A session whose listener has closed by then is still taken for the machine's own.

**Test.** `bugs/cases/s968_answers_stop_with_their_listener.py`, which showed the bug before the fix.
