# K1281: a wider IPsec tunnel's other end can draw a narrower tunnel's traffic

**Found by** a model testing the third fixes to the tunnels.

**Promise.** A tunnel's traffic [takes no other tunnel](../../docs/tunnels.md#the-firewall), unless that names the destination as closely.

**How it showed.** West gave the office 10.2.0.0/16, and the plant 10.2.7.0/24. The office's own file listed 10.2.0.0/24 and 10.2.7.0/24. While the plant had no key, strongSwan counted its pings under the office's session. That is new with the fix of [K1092](K1092.md). With 10.2.7.0/25 in the office's file it did so while the plant was up, before that fix too. Each showed in 3 of 3 runs, and neither with the /16 in both files.

**Cause.** IKE narrows the office's child to what the other end lists. `ways_out` in `Table::keyless` (`crates/tunnel/src/devices/table.rs`) ranks it by those live subnets, so the other end decides how closely it names a destination.

**Fix.** The packets that two nested tunnels can match are dropped until the layout is rewritten, as in [K1282](K1282.md).

**Cost.** That of K1282.

**Test.** `bugs/cases/k1281_other_end_narrows_the_wider_tunnel.py`.
