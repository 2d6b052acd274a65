# K1091: a WireGuard tunnel's widened subnet stays with the wider peer

**Found by** a model testing the fixes to the tunnels.

**Promise.** A tunnel's traffic [takes no other tunnel](../../docs/tunnels.md#the-firewall), unless that names the destination as closely.

**How it showed.** The office had 10.2.0.0/16, and the plant 10.2.7.0/24. The plant grew to 10.2.6.0/23, by `wg set` and in the agent's file, and the agent restarted. For the 15 s that followed, the office decrypted the packets for 10.2.6.1 and the plant got none, in 3 of 3 runs. With the /23 from the start, the plant got them. So it did in a build from before the fix of [K948](K948.md).

**Cause.** That fix cut the office's /16 into pieces, among them 10.2.6.0/24, which outranks the plant's /23. The cut kept a piece that lay inside another tunnel's subnet.

**The same mistake elsewhere.** Read, not run: a new peer whose subnet holds a piece, such as a /20 around the plant.

**Fix.** The cut is deleted, so no piece can outrank any peer. A nested layout is barred, as in [K948](K948.md).

**Cost.** That of K948.

**Test.** `bugs/cases/k1091_widened_subnet_stays_with_the_wider_peer.py`.
