# S678: while a gateway's disk hangs, its peer's calls get no answer

**Known issue.** While a gateway's disk hangs, its peer's calls get no answer.

**Found by** a model testing gateways.

**What happens.** The gateway's syncs hang. Its applications are refused at once, as `overloaded`. The peer's `ext_keys` gets nothing for 15 s, when the script gives up. By the code it waits for as long as the disk does.

**Trigger.** A hung disk at the gateway's machine that the peer calls.

**Promise.** The brief: a request that is not served is refused at once, and "the system never hangs". docs/protocol.md: a running node answers every request within 190 ms. ETSI GS QKD 020: an asynchronous call is answered "without undue delay".

**Cause.** `serve_peer` (crates/site/gateway/src/serve.rs:78-103) has no deadline. `Book::apply` (book.rs:134-138) and `Host::record` wait for their commits with none. The task outlives the connection, so each such call also keeps its keys' places among the peer's 8,192.

**The same mistake elsewhere.** Seen once by hand: a Keybraid that calls such a machine waits 2 s (lines.rs:19) before it tries the partner, which had already taken over, and misses every rekey meanwhile. Read, not run: voids, and errands.

**Fix to try.** Answer 503 after a deadline, and let the task finish by itself. Refuse at once while the engine knows that its disk has stalled.

**Runs.** `bugs/cases/s678_peers_call_hangs_with_the_disk.py`, on release programs of 39c58c8e. `while_syncs_hang` showed it in 2 of 2, and its control held in 1 of 1.
