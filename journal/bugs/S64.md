# S64: after two calls overlap, a connection finishes no key

**Found by** a model testing the clients and connectors.

**How it showed.** A slave pipelined two `dec_keys` once, and then went on in lock step. No later key on that connection was finished, so the pair ended in `quota`.

**Cause.** A connection on which a request has overtaken a reply gives no more evidence. The manual did not say so.

**No safe fix.** A client that sends each request before it reads the last reply, but after its machine has acknowledged that, sends the same bytes as one in lock step. One that timed out once and reused its connection is such a client.
Believing it would finish a key that was never read, which a crash of the slave then loses, with or without a token. So the behaviour stays, and `docs/api.md` now gives it, with the way out: a new connection.
