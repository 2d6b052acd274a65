# K948: a WireGuard rekey hands a tunnel's packets to another peer

**Found by** a model testing the clients and connectors.

**Promise.** A WireGuard tunnel's traffic [takes no other tunnel](../../docs/tunnels.md#the-firewall), unless that names the destination as closely.

**How it showed.** One interface had an office for 10.2.0.0/16, and a plant for 10.2.7.0/24, both keyed by the agent. A program sent to the plant every 0.2 ms or so.
With a rekey each second and no fault, the office decrypted one or two of those packets within 15 s, in 3 of 3 runs. With the plant's peer removed it got them steadily, in 3 of 3. With neither it got none, in 4 of 4.

**Cause.** It is a remainder of [K961](K961.md). `WireGuard::reset` (`crates/tunnel/src/devices/wireguard.rs`) removes the peer and adds it again. Between the two, WireGuard routes by the wider peer's `AllowedIPs`.
`Table::wireguard` (`crates/tunnel/src/devices/table.rs`) goes by the interface, which is the same for both.

**The same mistake elsewhere.** Read, not run: the wider peer may also send from the narrower one's addresses meanwhile.

**Fix.** `--check` [refuses](../decisions/unsafe-tunnel-layouts.md) nested subnets on one interface: in the agent's file, in WireGuard's, or on the live interface. It prints disjoint ones.
An agent that runs such a layout all the same parks the peer's `AllowedIPs` with a stand-in during a rekey, and has the firewall drop what a look shows going to a wider peer.

**What lost.** The agent used to cut the narrower subnets out of the wider peer's `AllowedIPs`. A reload undid that, and the pieces caused [K1091](K1091.md), [S1110](S1110.md) and [K1285](K1285.md).

**Cost.** Nested layouts must be rewritten. Until then, a peer that goes has its packets sent to the wider one until an agent looks.

**Test.** `bugs/cases/k948_rekey_hands_traffic_to_another_peer.py`, and those in `layout.rs` and `devices/allowed_ips.rs`.
