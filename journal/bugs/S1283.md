# S1283: the firewall drops an IPsec tunnel's traffic to a subnet that it lists inside another

**Found by** a model testing the third fixes to the tunnels.

**Promise.** [The firewall](../../docs/tunnels.md#the-firewall) passes a tunnel's traffic while it has a key.

**How it showed.** At east, the office joined 10.2.0.0/16 to 10.1.0.0/16. The plant joined 10.2.7.0/24 to 10.1.0.0/16 and 10.1.0.0/24. Both were up, but east's firewall dropped the plant's answers to 10.1.0.1. It showed in 3 of 3 runs, but not with only the /16, or before the fix of [K1092](K1092.md).

**Cause.** The live child has only the /16, so the /24 goes to the chain `keyless_N_wider` (`Table::keyless`, `crates/tunnel/src/devices/table.rs`). There the two tunnels' /16s tie, and the office's `drop` comes first by its name.

**Fix.** The firewall no longer ranks sessions. A tunnel may list a subnet inside another of its own, and nested tunnels are barred as in [K1282](K1282.md).

**Test.** `bugs/cases/s1283_nested_subnet_is_dropped.py`.
