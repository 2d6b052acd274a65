# S958: a tunnel inside a wider one drops its own IKE

**Found by** a model testing the fixes to the clients and tunnels.

**Promise.** The firewall [spares IKE and ESP](../../docs/tunnels.md#strongswan).

**How it showed.** A tunnel from 192.0.2.1 to 192.0.2.2 stood beside one to 192.0.0.0/16. No IKE packet left in 10 s, in 3 of 3 runs. They left without the wider tunnel, and with the build before the fix. Only IKE was counted: no session between the hosts was set up.

**Cause.** [K947](K947.md)'s fix. The chain `keyless` (`crates/tunnel/src/devices/table.rs`) lacks `beneath_ipsec`, and a key is in use only once it has a session. A tunnel for `0.0.0.0/0` is wider than any other.

**Fix.** That chain first spares what IPsec itself needs.

**Cost.** Nothing that a rekey waits for.

**Test.** `bugs/cases/s958_keyless_tunnel_drops_its_own_ike.py`, which showed the bug before the fix.
