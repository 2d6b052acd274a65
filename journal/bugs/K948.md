# K948: a WireGuard rekey hands a tunnel's packets to another peer

**Known issue.** If one WireGuard peer's subnets hold another's, and the interface's settings are reloaded without the narrower peer, the wider one gets its packets until an agent looks, within 2 s if one runs. Give such peers an interface each.

**Found by** a model testing the clients and connectors.

**Promise.** A WireGuard tunnel's traffic [takes no other tunnel](../../docs/tunnels.md#the-firewall), unless that names the destination as closely.

**How it showed.** One interface had an office for 10.2.0.0/16, and a plant for 10.2.7.0/24, both keyed by the agent. A program sent to the plant every 0.2 ms or so.
With a rekey each second and no fault, the office decrypted one or two of those packets within 15 s, in 3 of 3 runs. With the plant's peer removed it got them steadily, in 3 of 3. With neither it got none, in 4 of 4.

**Cause.** It is a remainder of [K961](K961.md). `WireGuard::reset` (`crates/tunnel/src/devices/wireguard.rs`) removes the peer and adds it again. Between the two, WireGuard routes by the wider peer's `AllowedIPs`.
`Table::wireguard` (`crates/tunnel/src/devices/table.rs`) goes by the interface, which is the same for both.

**The same mistake elsewhere.** Read, not run: the wider peer may also send from the narrower one's addresses meanwhile.

**Fixed in part.** At a rekey, the peer's `AllowedIPs` go to a stand-in peer and back, in the same `wg set`. `at_a_rekey` shows that.
At each look the agent also takes the narrower tunnel's subnets out of the wider peer's `AllowedIPs`, so a missing peer's packets have nowhere to go. `while_its_peer_is_missing` shows that.

**Cost.** Once the narrower tunnel has left the agent's file, the wider peer gets its subnets back only when WireGuard's file is loaded again.

**What is left.** A reload restores the wide entry, and the kernel's firewall cannot tell peers apart (`after_a_reload_with_no_agent`). Only refusing such a file would cover that, which would stop every tunnel of an agent that has one at its upgrade.
