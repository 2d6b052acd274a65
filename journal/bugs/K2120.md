# K2120: root can give a tunnel another key or session, which passes traffic until an agent looks

**Known issue.** It is what [K490](K490.md) and [K960](K960.md) leave, and takes root at an end of the tunnel. A fix was built, and failed.

**Found by** a model that staged those remainders.

**How it shows.** Both ends' WireGuard peers are given one key by `wg set`, or from a file that the agent has not read. Or another strongSwan connection is loaded and started, with ESP in user space or beside a steered child.
Or a peer or an IKE session that is up already is given the tunnel's subnet.
Traffic then passes under no key of the network's: for up to 2 s beside a running agent, and otherwise until the firewall's permission ends.

**Cause.** The kernel's firewall sees no WireGuard key, and no session of ESP in user space.

## The attempt: hold each handshake

[The patch](../unfinished/K2120-hold-handshakes.patch) has the kernel queue each WireGuard response and each IKE_AUTH, both ways. The agent looks at the device, and then passes the packet, drops it, or bars the tunnel first. With no agent the kernel drops them.
The test machine's kernel lacks nftables' `queue`, so the rules are iptables' `NFQUEUE`. Each row is one run of a test build on a busy host, with `wireguard-go` and ESP in user space. The patch has the scripts of all rows but the first.

| What root does | Without the patch | With it |
|---|---|---|
| Gives both WireGuard peers one key, beside running agents | Passes in 5 of 5 tries | 0 of 5 |
| The same, just after the agents have stopped | Passes | Stopped |
| Starts another IKE session, with no agent | 50 of 50 packets pass | None |
| Gives the subnet to another WireGuard peer that has a session, at one end, with no agent there | 50 of 50 | **50 of 50** |
| Adds a child for the subnet to another IKE session, with no agent | 50 of 50 | **50 of 50** |

A WireGuard response was held for 1.5 to 6.4 ms, in 26 samples. `examples/wireguard.sh` and `examples/ipsec.sh` each passed once with the patch.

**Why it fails.** The guess that this would be exact was wrong: traffic can change sessions with no handshake. `wg set … allowed-ips` sends no packet at all, and an outer packet's address and index do not say which subnet it carries.
A child does take an exchange, but that is encrypted, and looks just like the rekey of the tunnel's own child. To hold those too would stop a tunnel at its next rekey whenever no agent runs, where the manual promises `max_age_s`.

So it would only narrow the bug, and it costs much. Every IKE session of the host, a tunnel's or not, would need a running agent to start. It needs iptables beside nftables, and a reload of the rules removes its queue. IPv6 was not built.

## Other answers

| Answer | Why not |
|---|---|
| Pass only the WireGuard indices or ESP SPIs that an agent has approved | A device uses a new session before any agent can see it, so each rekey would lose packets. Other sessions to the same host would stop with the agent. |
| Pass handshakes only when the agent expects one | It narrows the window, and delays each of WireGuard's own rekeys by up to 5 s |
| Mark a keyed interface by its `fwmark`, which loading any file clears | `wg set` does not clear it, and `wg-quick` and policy routing need that mark |
| Bar a tunnel whose file the agent cannot find | It stops tunnels that follow release 0.4.0's manual, and does nothing for `wg set` |

These four were only reasoned about. Whoever can do this can also flush the firewall.

**Test.** `bugs/cases/k2120_root_replaces_a_tunnels_key.py`. The steered child has none, since the test machine's kernel has no ESP.
