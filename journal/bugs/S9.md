# S9: a host name defeats the client's deadline

**Found by** a model testing the clients and connectors.

**How it showed.** With a silent first address, a call never reached the second. With a silent name server, `--timeout 1` took 10 s.

**Cause.** Each address had 3 s in turn, and a try is abandoned after 2 s. A runtime waits for its look-ups before it ends.

**Fix.** Addresses are dialled 250 ms apart. Names are looked up on threads that nothing waits for, which also covers `admin`, `status` and `audit`.

**Test.** Both in `crates/site/etsi/src/client/dial.rs`.
