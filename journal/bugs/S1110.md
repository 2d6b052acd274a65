# S1110: a WireGuard tunnel's widened subnet goes to no peer

**Found by** a model testing the second fixes to gateways and tunnels.

**Promise.** A peer loses [only another tunnel's subnets](../../docs/tunnels.md#wireguard).

**How it showed.** The office had 10.2.0.0/16, the plant 10.2.7.0/24, and the lab 10.2.7.128/25. The plant grew to 10.2.6.0/23, by `wg set` and in the agent's file. After the agent's restart, no peer had 10.2.6.0/24. With the lab elsewhere, the plant had it. It first showed with a plain `wg`. The script slows `wg addconf`, to fix the order.

**Cause.** The two tunnels cut by one look. The plant has a hole for the lab, so `around` also takes out every other peer's allowed IP, among them the office's old piece 10.2.6.0/24. Since the fix of [K1091](K1091.md), the office gives up that piece at the same time.

**Fix.** The cut is deleted ([K948](K948.md)).

**Cost.** That of K948.

**Test.** `bugs/cases/k1091_widened_subnet_stays_with_the_wider_peer.py` checks that the agent leaves a wider peer's allowed IPs alone.
