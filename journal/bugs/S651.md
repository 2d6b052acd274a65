# S651: a tunnel agent never tries the second address of its peer

**Found by** a model testing the clients.

**What happens.** The master's agent logs "no line to the agent at east.example:7402: it does not answer", for as long as the first address is silent. The other agent is listening at the second. The tunnel gets no key, so it never starts, or stops at `max_age_s`.

**Trigger.** `connect` has a name with two addresses, and the first drops packets. A host with IPv6 and IPv4 whose IPv6 path is broken is such a case.

**Promise broken.** docs/tunnels.md, that agents which can reach their nodes and each other give the tunnel a key every `interval_s` (TUN1). It is the mistake of S9, in the agents' own line.

**Cause.** `TcpStream::connect` tries the addresses in turn, each for the kernel's two minutes (crates/tunnel/src/lines.rs:48). The whole dial is cut off after 5 s (line 56), and the next begins at the first address again.

**The same mistake elsewhere.** From reading: those 5 s also cover the look-up, so a silent first name server has the same effect, as in S650.

**Runs.** 2 of 2. The control, where the first address refuses at once, holds.

**Fix.** The agent dials as the clients do.

**Cost.** Nothing that a rekey waits for.

**Test.** `bugs/cases/s651_agent_never_tries_the_second_address.py`, which showed the bug before the fix.
