# S678: while a gateway's disk hangs, its peer's calls get no answer

**Closed.** A peer's call gets 503 after 1.8 s, and its work goes on by itself.

**Found by** a model testing gateways.

**How it showed.** The gateway's syncs hang. Its applications are refused at once, as `overloaded`. The peer's `ext_keys` gets nothing for 15 s, when the script gives up. By the code it waits for as long as the disk does.

**Trigger.** A hung disk at the gateway's machine that the peer calls.

**Promise.** The brief: a request that is not served is refused at once, and "the system never hangs". docs/protocol.md: a running node answers every request within 190 ms. ETSI GS QKD 020: an asynchronous call is answered "without undue delay".

**Cause,** at `39c58c8e`. `serve_peer` (crates/site/gateway/src/serve.rs:78-103) has no deadline. `Book::apply` (book.rs:134-138) and `Host::record` wait for their commits with none. The task outlives the connection, so each such call also keeps its keys' places among the peer's 8,192.

**The same mistake elsewhere.** Seen once by hand: a Keybraid that calls such a machine waits 2 s (lines.rs:19) before it tries the partner, which had already taken over, and misses every rekey meanwhile. Read, not run: voids, and errands.

**Tests.** `bugs/cases/s678_peers_call_hangs_with_the_disk.py`.
