# K2120: root can give a tunnel another key or session, which passes traffic until an agent looks

**Known issue.** It is what [K490](K490.md) and [K960](K960.md) leave, and takes root at both ends of the tunnel.

**Found by** a model that staged those remainders.

**How it shows.** Both ends' WireGuard peers are given one key by `wg set`, or from a file that the agent has not read. Or another strongSwan connection is loaded and started, with ESP in user space or beside a steered child.
Traffic then passes under no key of the network's: for up to 2 s beside a running agent, and otherwise until the firewall's permission ends.

**Cause.** The kernel's firewall sees no WireGuard key, and no session of ESP in user space.

| Answer | Why not |
|---|---|
| Hold each handshake's response until the agent has looked at the keys | It would be exact, but needs nftables' `queue`, which the test machine's kernel lacks |
| Pass only the WireGuard indices or ESP SPIs that an agent has approved | A device uses a new session before any agent can see it, so each rekey would lose packets. Other sessions to the same host would stop with the agent. |
| Pass handshakes only when the agent expects one | It narrows the window, and delays each of WireGuard's own rekeys by up to 5 s |
| Mark a keyed interface by its `fwmark`, which loading any file clears | `wg set` does not clear it, and `wg-quick` and policy routing need that mark |
| Bar a tunnel whose file the agent cannot find | It stops tunnels that follow release 0.4.0's manual, and does nothing for `wg set` |

These were reasoned about, and none was built. Whoever can do this can also flush the firewall.

**Test.** `bugs/cases/k2120_root_replaces_a_tunnels_key.py`. The steered child has none, since the test machine's kernel has no ESP.
