# Refusing tunnel layouts that cannot be made safe

**Problem.** Four rounds of fixes for nested tunnels each left a narrower case: [K1282](../bugs/K1282.md), [K948](../bugs/K948.md), [K1091](../bugs/K1091.md) and more. [K490](../bugs/K490.md) and [K960](../bugs/K960.md) come from settings beside the agent's. In each, the firewall cannot see what it would have to judge.

`--check` now refuses those layouts, and prints what to use. The hard part was what an agent does with one, since the package restarts it at an upgrade.

## An agent that starts on a refused layout

| Option | Verdict |
|---|---|
| Refuse to start | Every tunnel of that agent stops within `max_age_s`, at an upgrade. |
| Give strongSwan the disjoint subnets, and delete `nested.rs` | Built, and [lost](../unfinished/K1282-narrow-at-start.patch) (the patch is against 0.4.0). 7 of 15 scripts could not bring their tunnels up. With ESP in user space, strongSwan refuses a child unless its gateway has an address in each local subnet, and a /16 less a /24 is eight subnets. It is the other end that refuses, so an agent cannot know beforehand. |
| Log the refusal, and guard the layout as far as it can be | Built, and replaced. The firewall followed strongSwan's ranking, and the agent cut a wider WireGuard peer's `AllowedIPs`. K948 and K1282 stayed open. The cut caused K1091, [S1110](../bugs/S1110.md) and [K1285](../bugs/K1285.md), and left a subnet with no peer in 3 of 36 random layouts. |
| Run the layout as before until the node is finalised | Not built. It keeps all that code and both leaks. And `finalise` cannot see the agents, so the stop would come as a surprise. |
| Bar the contested packets, and have the package check before it restarts the agent | Chosen. The drop depends on the layout alone, so it is in the kernel before a peer goes or a session starts. Other traffic goes on. One function judges for `--check` and for the agent. Without the package, the upgrade's `--check` is the only warning. |

The agent bars only what it knows to be unsafe. A WireGuard file whose key has the wrong form, or that it cannot find, is only logged: barring those would stop every tunnel that follows release 0.4.0's manual.
So the agents also compare their files' keys, and bar a tunnel whose ends have the same one. That stops no tunnel that follows that manual.

## Wrong guesses

- **That the cut could go with nothing in its place.** With a drop that waited for a look, a peer that was removed by hand leaked for up to 2 s, which was worse than before the upgrade.
- **That the stand-in peer could go.** It also holds a list of allowed IPs that is too long for one call, so that a crash cannot lose it ([S745](../bugs/S745.md)).
- **That each end can cut by its own `remote_ts`.** Where two tunnels nest at both ends, as in [S1301](../bugs/S1301.md), each end would give the common packets to a different tunnel, and then neither has them. So both work out the same cuts. Deciding that for each two tunnels was not enough ([S1745](../bugs/S1745.md)).
- **That a disjoint file is enough.** The wider session from the file before lives on until the next key. The agent now ends it.
- **That `--check` alone could keep the files' keys apart.** A key that begins as the peer's public key does cannot pass it at both ends, and keeps 220 secret bits. But nobody need run it.

Tunnels with the same far subnet are not refused, since each names the destination as closely.
