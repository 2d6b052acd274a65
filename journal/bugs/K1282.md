# K1282: a narrow `local_ts` takes a closer IPsec tunnel's traffic

**Found by** a model testing the third fixes to the tunnels.

**Promise.** A tunnel's traffic [takes no other tunnel](../../docs/tunnels.md#the-firewall), unless that names the destination as closely.

**How it showed.** The office joined 10.1.0.0/24 to 10.2.0.0/16, and the plant 10.1.0.0/16 to 10.2.4.0/22. Both files agreed, and both were up. strongSwan counted pings from 10.1.0.1 to 10.2.7.1 under the office's session, in 3 of 3 runs, and before the fix of [K1092](K1092.md) too. With 10.1.0.0/16 for both, it counted none. ESP ran in user space.

**Cause.** strongSwan ranks policies by source and destination together. `Table::keyless` (`crates/tunnel/src/devices/table.rs`) takes it that the closest destination wins, and passes the packet as the plant's.

**Fix.** That of [K1281](K1281.md), at the same cost: what strongSwan would give to the wider tunnel is dropped. A `priority` was not tried, since a child has only one for all its subnets.

**Test.** `bugs/cases/k1282_narrow_source_outranks_the_destination.py`.
