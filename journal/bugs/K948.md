# K948: a WireGuard rekey hands a tunnel's packets to another peer

**Known issue.** If one WireGuard interface has two peers, and one's subnets hold the other's, the wider peer gets the narrower one's packets: a few at its rekeys, and all while it is missing from the interface.

**Found by** a model testing the clients and connectors.

**Promise.** A WireGuard tunnel's traffic [takes no other tunnel](../../docs/tunnels.md#the-firewall), unless that names the destination as closely.

**How it showed.** One interface had an office for 10.2.0.0/16, and a plant for 10.2.7.0/24, both keyed by the agent. A program sent to the plant every 0.2 ms or so.
With a rekey each second and no fault, the office decrypted one or two of those packets within 15 s, in 3 of 3 runs. With the plant's peer removed it got them steadily, in 3 of 3. With neither it got none, in 4 of 4.

**Cause.** It is a remainder of [K961](K961.md). `WireGuard::reset` (`crates/tunnel/src/devices/wireguard.rs`) removes the peer and adds it again. Between the two, WireGuard routes by the wider peer's `AllowedIPs`.
`Table::wireguard` (`crates/tunnel/src/devices/table.rs`) goes by the interface, which is the same for both.

**The same mistake elsewhere.** Read, not run: the wider peer may also send from the narrower one's addresses meanwhile.

**Fix to try.** Refuse a file in which two tunnels of one interface have overlapping `subnets`, less `except`, and advise a second interface. Or, in the same `wg set`, first move the peer's `AllowedIPs` to a stand-in peer with no endpoint, which covers the rekey alone.
