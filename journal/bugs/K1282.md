# K1282: with nested IPsec tunnels, the wider can take the narrower one's traffic

**Found by** a model testing the third fixes to the tunnels.

**Promise.** A tunnel's traffic [takes no other tunnel](../../docs/tunnels.md#the-firewall), unless that names the destination as closely.

**How it showed.** The office joined 10.1.0.0/24 to 10.2.0.0/16, and the plant 10.1.0.0/16 to 10.2.4.0/22. Both files agreed, and both were up. strongSwan counted pings from 10.1.0.1 to 10.2.7.1 under the office's session, in 3 of 3 runs, and before the fix of [K1092](K1092.md) too. With 10.1.0.0/16 for both, it counted none. ESP ran in user space.

**Cause.** strongSwan ranks policies by source and destination together. The firewall passed what this end's own file ranked so.

**Fix.** `--check` [refuses](../decisions/unsafe-tunnel-layouts.md) IPsec tunnels that can match one packet if one names its destination more closely, and prints disjoint subnets. An agent has the firewall drop those packets, whichever session would take them, and the package restarts no agent on such a layout. An agent ends a session from an earlier file that reaches into another tunnel.

**Cost.** Those packets stop until the layout is rewritten. The wider tunnel then pauses once, for a new key.

**What failed.** Following strongSwan's ranking in the firewall, through four fixes. Dropping what it gave to the wider tunnel stopped a common layout with no warning and no advice ([S1301](S1301.md)).

**Test.** `bugs/cases/k1282_narrow_source_outranks_the_destination.py`, and those in `crates/tunnel/src/layout.rs`.
