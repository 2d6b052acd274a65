# K1282: with nested IPsec tunnels, the wider can take the narrower one's traffic

**Known issue.** `--check` refuses the layout below, but an agent still runs it, with this fault. Use the subnets that `--check` prints.

**Found by** a model testing the third fixes to the tunnels.

**Promise.** A tunnel's traffic [takes no other tunnel](../../docs/tunnels.md#the-firewall), unless that names the destination as closely.

**How it showed.** The office joined 10.1.0.0/24 to 10.2.0.0/16, and the plant 10.1.0.0/16 to 10.2.4.0/22. Both files agreed, and both were up. strongSwan counted pings from 10.1.0.1 to 10.2.7.1 under the office's session, in 3 of 3 runs, and before the fix of [K1092](K1092.md) too. With 10.1.0.0/16 for both, it counted none. ESP ran in user space.

**Cause.** strongSwan ranks policies by source and destination together. The firewall (`crates/tunnel/src/devices/nested.rs`) passes what this end's own file ranks so.

**Fix.** `--check` [refuses](../decisions/unsafe-tunnel-layouts.md) IPsec tunnels that can match one packet if one names its destination more closely, and prints disjoint subnets. An agent ends a session from an earlier file that reaches into another tunnel.

**Cost.** Nested layouts must be rewritten. Until then the agent logs the refusal, and they run as before, with this fault. The wider tunnel pauses once, for a new key.

**What failed.** Dropping what strongSwan would give to the wider tunnel stopped a common layout that works ([S1301](S1301.md)), so that was undone.

**Test.** `bugs/cases/k1282_narrow_source_outranks_the_destination.py`, and those in `crates/tunnel/src/layout.rs`.
