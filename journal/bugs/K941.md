# K941: an overlay on an IPsec gateway leaves in clear while strongSwan is down

**Found by** a model testing the clients and connectors.

**Promise.** The [firewall](../../docs/tunnels.md#strongswan) drops what the gateway itself sends to `remote_ts` in clear, from any address.

**How it showed.** With a keyed tunnel, 8 of the overlay's 8 packets took it. With strongSwan stopped and the agent running, the next 8 crossed the wire in clear.
They did so under `--guard` alone in 3 of 3 runs. With `local` set to an address in `local_ts`, none did, in 2 of 2.

**Cause.** It is a remainder of [K642](K642.md). `HOOKS` (`crates/tunnel/src/devices/table.rs`) tells the machine's own packets by `iif 0`. A counter showed that no VXLAN packet matches that, since one that the kernel has wrapped keeps the overlay as its input interface.

**The same mistake elsewhere.** Not run, since this kernel lacks them: GRE, IPIP, Geneve, L2TP, and a WireGuard interface that the agent does not key.

**Fix.** Before address translation, a packet with an input interface and a local source is judged as the machine's own.

**Cost.** An overlay that only address translation puts in the tunnel is dropped, unless it is given a `local` address.

**Test.** `bugs/cases/k941_overlay_leaves_in_clear.py`, which showed the bug before the fix.
