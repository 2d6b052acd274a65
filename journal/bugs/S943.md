# S943: an IPsec session to an excepted subnet stops whenever the tunnel has no key

**Found by** a model testing the clients and connectors.

**Promise.** [`ipsec.except`](../../docs/tunnels.md#strongswan) lists the parts of `remote_ts` that other sessions, or the gateway itself, may reach outside the tunnel.

**How it showed.** An ordinary session led to an excepted subnet. Once the agent had started, with its peer down, that session stayed up and passed nothing, in 3 of 3 runs. With a key it passed traffic, in 2 of 2.
If the agent reaches its node or its peer by that session, no key can ever come.

**Cause.** `Table::ipsec` (`crates/tunnel/src/devices/table.rs`) puts `except` only in the chain for the machine's own packets. With a lapsed lease, `ipsec_outward` and `ipsec_inward` drop all between `local_ts` and `remote_ts`, whatever carries it.

**The same mistake elsewhere.** Read, not run: a gateway whose source address lies in `local_ts` reaches neither `except` nor its node.

**Fix.** What IPsec carries to or from `except` passes without a lease.

**Cost.** With no agent, the agent's own session can carry that traffic until strongSwan ends it, 7 s after `max_age_s`.

**Test.** `bugs/cases/s943_exception_stops_with_the_tunnel.py`, which showed the bug before the fix.
