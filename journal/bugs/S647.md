# S647: the guard of a route-based IPsec tunnel cuts the gateway off the network

**Known issue.** The guard of a route-based IPsec tunnel cuts the gateway off the network.

**Found by** a model testing the clients.

**What happens.** The usual route-based tunnel has `if_id_in`, `if_id_out`, and `0.0.0.0/0` at both ends. As soon as the agent starts, the kernel has the policies `src 0.0.0.0/0 dst 0.0.0.0/0 action block`, in, out and forward, with no `if_id`. Every IPv4 packet of the machine is refused: `ping: connect: Operation not permitted`. On a real gateway that includes the agent's calls to its node and its peer, so no key can ever come, and the operator's own login. Stopping the agent does not undo it.

**Trigger.** No fault. A child with `if_id_out`, which the manual names, and which `--check` accepts. It needs the kernel's policies, as in production, and so does not show in CI's set-up. It needs no ESP in the kernel. Seen with strongSwan 5.9.8.

**Promise broken.** docs/tunnels.md, that a child with `if_id_out` is one "whose traffic you steer yourself" (TUN8), and that such a tunnel gets keys (TUN1).

**Cause.** `guard` copies the child's `if_id_in` and `if_id_out` into a child with `mode = drop` (crates/tunnel/src/devices/ipsec.rs:43 and 252-264). strongSwan accepts them, but installs a drop policy without its interface ID. The kernel does keep one that `ip xfrm policy add ... action block if_id 7` gives it.

**The same mistake elsewhere.** `if_id_out` set in the connection, for its children to inherit, showed the same in 2 of 2 runs. `guard` does not even copy it, although `firewall_rules` heeds it. With narrower selectors, the policy blocks those subnets on every interface.

**Fix to try.** Load no guard for a child that has or inherits an interface ID. An XFRM interface drops what no session takes.

**Runs.** 2 of 2. The control, steered by `mark_in` and `mark_out`, holds.
