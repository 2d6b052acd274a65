# S2566: the proxy never notices that a program's machine has gone, and defeats the other program's keepalive

**Found by** a model testing the clients and the proxy.

**Promises.** PXY5 (if a connection is cut, both programs get a reset), B9.

**Takes.** One ordinary fault: a client on another machine than its proxy loses power or its line while its connection is idle.

**Steps.** The server sets `SO_KEEPALIVE`, as databases do to free a dead client's locks. The client's side then vanishes with no FIN or reset.

- Expected: the server gets a reset. With no proxy it found out in 11 s.
- Got: nothing in 75 s in the script, nor in over 15 minutes in a longer run. The connection keeps its place at both proxies.

**How often.** 2 of 2. The control, in which the client closes, holds.

**Cause.** By reading. `Application::new` in `crates/proxy/src/stream.rs` sets no keepalive. The proxies' heartbeats write nothing to a program, and the called proxy's kernel answers the server's probes. The target's socket has the same gap.

**Fix.** A program's socket has a keepalive, which gives up after a minute.

**Elsewhere.** A silent line between the proxies still takes the kernel's 15 minutes, as a direct connection with unacknowledged bytes does.

**Test.** `bugs/cases/s2566_dead_client_is_never_noticed.py`.
