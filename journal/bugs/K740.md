# K740: an IPsec session from before the agent carried the tunnel's traffic, with no PPK

**Found by** a model trying what others' public reports describe. [K643](K643.md) is the same. A running tunnel was given to the agents as the manual said. Both showed `keyed`, while 50 of 50 packets left in the old session.

**Cause.** Unloading a connection ends no session, and strongSwan sends by the newest child. The agent looked only at sessions with its own names.

**Fix.** Each look compares every live child's selectors, mark and interface ID with the tunnel's. One that overlaps, and is under no agent's key, is ended. If its session has no other child, that is ended and its connection unloaded, so that it cannot come back.

**Rejected.** Refusing to key the tunnel would leave the old session carrying it under another tunnel's lease. Sparing a wider session would let it take the traffic whenever ours is stopped, since strongSwan ranks a drop policy last.

**Cost.** A session that is meant to overlap must be named in `ipsec.except`. Ports are not compared. [K960](K960.md) is the rest.

**Tests.** `bugs/cases/k740_session_from_before_the_agent.py`, and `a_child_loses_only_to_one_that_can_take_its_packets`.
