# K967: a translated connection from before the guard goes on in clear

**Found by** a model testing the fixes to the clients and tunnels.

**Promise.** The [firewall](../../docs/tunnels.md#the-firewall) drops what an IPsec gateway itself sends to a far subnet in clear, from any address.

**How it showed.** A logger connected to 172.16.0.1, which a `dnat` rule turned into 10.2.0.1. After the guard and the agent had started, its text still arrived in clear, in 3 of 3 runs. A connection made after the guard was dropped.

**Cause.** It is a remainder of [K940](K940.md). `dialled_from` (`crates/tunnel/src/devices/connections.rs`) picks connections by the peer that `ss` shows, which is the address before translation.

**Fix.** Every connection from before the table is listed, whatever its peer, and its packets are judged by where they really go.

**Cost.** Nothing that a rekey waits for.

**Test.** `bugs/cases/k967_translated_connection_goes_on.py`, which showed the bug before the fix.
