# K1285: a WireGuard peer keeps all its subnets if the cut would leave it none

**Found by** a model testing the third fixes to the tunnels.

**Promise.** A tunnel's traffic [takes no other tunnel](../../docs/tunnels.md#the-firewall), unless that names the destination as closely.

**How it showed.** The office had 10.2.0.0/16, and the plant and the lab half of it each. The agent logged "Line unrecognized" from `wg addconf`, and the office kept the /16. With the plant's peer removed, the office decrypted its pings, in 3 of 3 runs, and before the fix of [S1110](S1110.md) too. With a quarter for the lab it got none.

**Cause.** `Interface::allow_ips` (`crates/tunnel/src/devices/wireguard.rs`) writes `AllowedIPs = ` with an empty list, which `wg` refuses.

**Fix.** The cut is deleted ([K948](K948.md)).

**Test.** `bugs/cases/k1285_cut_that_leaves_nothing.py`.
