# K941: an overlay on an IPsec gateway leaves in clear while strongSwan is down

**Known issue.** If an IPsec gateway runs VXLAN through its tunnel, with no `local` address, the overlay's traffic leaves in clear while strongSwan is down.

**Found by** a model testing the clients and connectors.

**Promise.** The [firewall](../../docs/tunnels.md#strongswan) drops what the gateway itself sends to `remote_ts` in clear, from any address.

**How it showed.** With a keyed tunnel, 8 of the overlay's 8 packets took it. With strongSwan stopped and the agent running, the next 8 crossed the wire in clear.
They did so under `--guard` alone in 3 of 3 runs. With `local` set to an address in `local_ts`, none did, in 2 of 2.

**Cause.** It is a remainder of [K642](K642.md). `HOOKS` (`crates/tunnel/src/devices/table.rs`) tells the machine's own packets by `iif 0`. A counter showed that no VXLAN packet matches that, since one that the kernel has wrapped keeps the overlay as its input interface.

**The same mistake elsewhere.** Not run, since this kernel lacks them: GRE, IPIP, Geneve, L2TP, and a WireGuard interface that the agent does not key.

**Fix to try.** Before address translation, also jump to `own` for `fib saddr type local`, which masqueraded packets do not yet match there, unless the packet is to be translated into the tunnel. Or set a bit of the mark in the `output` hook, which wrapped packets pass too, and judge by that.
