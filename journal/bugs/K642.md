# K642: an IPsec gateway's own traffic leaves in clear while strongSwan is down

**Known issue.** An IPsec gateway's own traffic leaves in clear while strongSwan is down.

**Found by** a model testing the clients.

**What happens.** A program on the gateway sends to the far subnet from a socket that is not bound, as a logger, a resolver or `ping` does. While the tunnel is up, its packets go through the tunnel. Once strongSwan stops, the same program's packets cross the wire in clear, and the far host takes them. The agent is running and its table is in place. The same happens at boot, under `--guard` alone.

**Trigger.** Stop or restart strongSwan, or boot. The tunnel is the manual's, with `firewall = true`.

**Promise broken.** docs/tunnels.md, "It drops a tunnel's traffic that is about to leave in clear", and the guard "blocks the tunnels at boot" (TUN8, TUN10). It is the rest of K180.

**Cause.** The rule matches the source as well: `saddr LOCAL_TS daddr REMOTE_TS drop` (crates/tunnel/src/devices/rules.rs:78). Such packets get a source inside `local_ts` only from strongSwan's own route in table 220. That route goes with strongSwan. The kernel then picks the wire's address, and no rule matches. The rule for WireGuard avoids just this: "Its source says nothing, since that follows the route" (rules.rs:85). The tour for IPsec always pings with `-I`.

**The same mistake elsewhere.** `NAME@guard` has the same selectors. With ESP in user space, nothing left in clear once a key had passed `max_age_s`. With the kernel's ESP, which was not run, a drop policy probably has no route, so a tunnel that is merely stopped may leak too.

**Fix to try.** Also drop `fib saddr type local` to each `remote_ts`, after the lines that spare IKE and ESP. A wide `remote_ts` may hold the node and the other agent, so give IPsec tunnels an `except` list, as WireGuard's have.

**Runs.** 3 of 3 with strongSwan down, and 2 of 2 under the guard alone. The control, with strongSwan up, holds.
