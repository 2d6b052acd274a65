# K1092: a subnet that is added to an IPsec tunnel takes a wider tunnel

**Found by** a model testing the fixes to the tunnels.

**Promise.** A tunnel's traffic [takes no other tunnel](../../docs/tunnels.md#the-firewall), unless that names the destination as closely.

**How it showed.** West's file gave the plant 10.2.7.0/24, and east's did not. The office had 10.2.0.0/16. Pings for 10.2.7.1 arrived, and strongSwan counted them under the office's session, in 3 of 3 runs of each form. With a child and a far subnet of its own, none arrived.

**Cause.** It is a remainder of [K957](K957.md). `Table::keyless` (`crates/tunnel/src/devices/table.rs`) knows only the names of the children that are up. IKE narrows a child to what both ends have, so its name says nothing of a subnet. And `ways_out` passes all that is bound for such a child's `remote_ts`, from any source.

**The same mistake elsewhere.** A subnet that is added to `local_ts`.

**Fix.** The packets that two nested tunnels can match are dropped until the layout is rewritten, as in [K1282](K1282.md).

**Cost.** That of K1282.

**Test.** `bugs/cases/k1092_new_subnet_takes_a_wider_tunnel.py`.
