# K960: an IPsec session that starts between two looks carries a tunnel's traffic

**Known issue.** If someone starts another IPsec session for a tunnel's subnets, it carries the traffic with no PPK until an agent looks: within 2 s, or by `max_age_s` if both are stopped. If a tunnel loses its session, a wider tunnel's carries its traffic for as long. Beside a child that is steered by `interface`, it is not noticed.

**Found by** a model fixing [K740](K740.md), of which it is the rest.

**Cause.** The firewall passes whatever IPsec takes. strongSwan's list of connections has no marks or interface IDs, so one cannot be judged before it has a session. Its list of sessions has no `interface`.

**Fix to try.** Give the agent's children a `reqid`, and pass only `ipsec out reqid`. That needs the kernel's ESP, which the test machine lacks: `ip xfrm state add` fails there. ESP in user space has no `reqid`, so it was not built.

**Test.** `a_session_starts_while_no_agent_looks` in `bugs/cases/k740_session_from_before_the_agent.py`.
