# K944: an IPsec hub's own traffic to a part of a spoke leaves in clear

**Found by** a model testing the clients and connectors.

**Promise.** The [firewall](../../docs/tunnels.md#strongswan) drops what the gateway itself sends to `remote_ts` in clear, from any address.

**How it showed.** A hub had a tunnel to an office at 10.2.0.0/16, and let 10.2.0.0/24 reach a plant by a second tunnel. Under `--guard`, 5 of its 5 packets for 10.2.0.1 crossed the wire in clear, in 3 of 3 runs. With the whole office in that `local_ts`, none did, in 2 of 2.

**Cause.** [S962](S962.md)'s fix. `Table::ipsec` (`crates/tunnel/src/devices/table.rs`) takes every child's `local_ts` for the site's own, and the smallest subnet wins. But a hub's `local_ts` lies beyond its other tunnels.

**Fix.** A part of `local_ts` is the site's own only if it lies inside its own child's `remote_ts`.

**Cost.** A subnet of the site that lies only inside another child's `remote_ts` must be in that tunnel's `except`.

**Test.** `bugs/cases/k944_hub_takes_a_spoke_for_home.py`, which showed the bug before the fix.
