# K960: an IPsec session that starts between two looks carries a tunnel's traffic

**How it showed.** If someone starts another IPsec session for a tunnel's subnets, it carries the traffic with no PPK until an agent looks: within 2 s, or by `max_age_s` if both are stopped. If a tunnel loses its session, a wider tunnel's carries its traffic for as long. Beside a child that is steered by `interface`, it is not noticed.

**Found by** a model fixing [K740](K740.md), of which it is the rest.

**Cause.** The firewall passes whatever IPsec takes. strongSwan's list of connections has no marks or interface IDs, so one cannot be judged before it has a session. Its list of sessions has no `interface`.

**Fix.** The agent gives each child a `reqid` from 2^31 up, and the firewall treats what the kernel gives to any other session as in clear, both ways. It also passes a `reqid` that the file sets, or that a session from before has.
ESP in user space has no `reqid`. There `--check` [refuses](../decisions/unsafe-tunnel-layouts.md) a strongSwan that has another connection for a tunnel's subnets, and an agent bars the tunnel for as long. A wider tunnel is refused as in [K1282](K1282.md).

A connection that is both loaded and started between two looks, with ESP in user space or beside a steered child, is [K2120](K2120.md).

**Cost.** The kernel needs nftables' `ipsec` match. Another session that is steered to a tunnel's subnets must have them in `except`.

**Test.** `a_session_starts_while_no_agent_looks` in `bugs/cases/k740_session_from_before_the_agent.py`. CI's kernel has no ESP, so it tries only `--check`. With `KERNEL_ESP` set it tries the firewall.

That was run on Debian's Linux 6.1 under QEMU, with strongSwan 5.9.8. With both agents stopped, another session carried 5 of 5 pings under release 0.4.0, and none now. strongSwan moves a policy to a new `reqid` by itself, so either end can be upgraded or taken back under traffic. Older strongSwans were not tried.
A first upgrade lost 22 of 100 pings, since the old agent had ended between a rekey and saving it. So an agent that starts also looks for the session of the key that was on trial. With the agent ended at that point, 150 of 150 then passed, at each end.
