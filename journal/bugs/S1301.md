# S1301: a default route for one subnet stops that subnet's site tunnel

**Found by** a model testing the fix of [K1282](K1282.md).

**Promise.** [The firewall](../../docs/tunnels.md#the-firewall) passes a tunnel's traffic while it has a key.

**How it showed.** One tunnel joined west's 10.1.0.0/16 to east's 10.2.0.0/16. Another joined west's 10.1.0.0/24 to 0.0.0.0/0 at east. Both files agreed, and both tunnels had a key, but 10.1.0.1 got no answer from 10.2.0.1. It showed in 3 of 3 runs, but not with the /16 in both tunnels, or with an earlier build.

**Cause.** It is the cost of that fix, in a common layout. At east, the default route's tunnel has the closer `remote_ts`, but strongSwan prefers the site's child, so `ways` (`crates/tunnel/src/devices/nested.rs`) drops the answers. Yet both tunnels lead to the same peer, and the requests rightly came by the site's. The manual advises a `local_ts` that is no wider, which a default route cannot have. The agent takes the file, and `keyed` stays at 1.

**Fix.** `--check` prints subnets under which both tunnels work, the same at both ends. Until they are taken, the layout is barred as in [K1282](K1282.md).

**Cost.** That of K1282.

**Test.** `bugs/cases/s1301_default_route_stops_the_site_tunnel.py`.
