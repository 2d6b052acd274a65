# K957: a new IPsec child's traffic takes a wider tunnel

**Found by** a model testing the fixes to the clients and tunnels.

**Promise.** The [firewall](../../docs/tunnels.md#the-firewall) lets a tunnel's traffic take no other tunnel, unless that names the destination as closely.

**How it showed.** West added a child for 10.2.7.0/24 to one tunnel, while another had 10.2.0.0/16. Ten seconds and three keys after the restart, 5 of 5 packets went by the other, in 3 of 3 runs. With the child in the file from the start, none did.

**Cause.** The fixes of [S645](S645.md) and [K947](K947.md) meet. A tunnel counts as keyed while a child is awaited, and `Table::keyless` (`crates/tunnel/src/devices/table.rs`) judges by tunnel. Unlike in [K960](K960.md), no later look ends it.

**Fix.** The packets that two nested tunnels can match are dropped until the layout is rewritten, as in [K1282](K1282.md).

**Cost.** That of K1282.

**Test.** `bugs/cases/k957_new_child_takes_a_wider_tunnel.py`, which showed the bug before the fix.
