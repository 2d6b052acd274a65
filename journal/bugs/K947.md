# K947: an IPsec tunnel with no session sends its traffic to another tunnel's peer

**Found by** a model testing the clients and connectors.

**Promise.** While there is no session, the policy [`NAME@guard`](../../docs/tunnels.md#strongswan) drops the traffic.

**How it showed.** One agent had a tunnel to an office at 10.2.0.0/16, and one to a plant at 10.2.7.0/24, whose agent was down. `plant@guard` was loaded, yet 5 of 5 packets for the plant were decrypted at the office, in 3 of 3 runs. With the office's tunnel down too none arrived, in 2 of 2.

**Cause.** It is [K961](K961.md), for IPsec. strongSwan ranks a drop policy below every other, whatever their subnets: in the kernel, the guard of a /24 got priority 579519, and a trap for a /8 got 387712, which wins.
The firewall passes whatever IPsec takes, and all IPsec tunnels share one lease, which a tunnel with no key does not shorten.

**Fix.** The packets that two nested tunnels can match are dropped until the layout is rewritten, as in [K1282](K1282.md).

**Cost.** That of K1282.

**Test.** `bugs/cases/k947_ipsec_traffic_takes_a_wider_tunnel.py`, which showed the bug before the fix.
