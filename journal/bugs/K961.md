# K961: a WireGuard tunnel's traffic left by another tunnel

**Found by** a model reading for the roots of other bugs. With its interface down, a tunnel's traffic followed a wider route into another peer's tunnel.

**Cause.** The firewall accepted whatever any tunnel took, before it judged the destination.

**Fix.** Subnets are tried from the smallest up, and a packet leaves only by a tunnel that names its destination at least as closely as any WireGuard tunnel does.

**Cost.** A tunnel that the firewall does not guard, inside a WireGuard tunnel's `subnets`, must be in its `except`, as the manual already said.

**Test.** `bugs/cases/k961_traffic_takes_another_tunnel.py`.
