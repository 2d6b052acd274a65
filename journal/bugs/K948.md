# K948: with nested WireGuard peers, a reload can hand one's packets to the other

**Found by** a model testing the clients and connectors.

**Promise.** A WireGuard tunnel's traffic [takes no other tunnel](../../docs/tunnels.md#the-firewall), unless that names the destination as closely.

**How it showed.** One interface had an office for 10.2.0.0/16, and a plant for 10.2.7.0/24, both keyed by the agent. A program sent to the plant every 0.2 ms or so.
With a rekey each second and no fault, the office decrypted one or two of those packets within 15 s, in 3 of 3 runs. With the plant's peer removed it got them steadily, in 3 of 3. With neither it got none, in 4 of 4.

**Cause.** It is a remainder of [K961](K961.md). `WireGuard::reset` (`crates/tunnel/src/devices/wireguard.rs`) removes the peer and adds it again. Between the two, WireGuard routes by the wider peer's `AllowedIPs`.
`Table::wireguard` (`crates/tunnel/src/devices/table.rs`) goes by the interface, which is the same for both.

**The same mistake elsewhere.** Read, not run: the wider peer may also send from the narrower one's addresses meanwhile.

**Fix.** `--check` [refuses](../decisions/unsafe-tunnel-layouts.md) nested subnets on one interface: in the agent's file, in WireGuard's, or on the live interface. It prints disjoint ones.
An agent makes the same check, and has the firewall drop the narrower subnet both ways for as long as the layout lasts. So nothing waits for a look after a peer goes. The package restarts no agent whose layout is refused.

**What lost.** Cutting the narrower subnet out of the wider peer's `AllowedIPs`, which a reload undid, and whose pieces caused [K1091](K1091.md), [S1110](S1110.md) and [K1285](K1285.md). Also dropping only what a look showed going astray, which leaked until that look.

**Cost.** The narrower tunnel of a nested layout passes nothing until that is rewritten.

**Test.** `bugs/cases/k948_rekey_hands_traffic_to_another_peer.py`, and those in `layout.rs` and `devices/allowed_ips.rs`.
