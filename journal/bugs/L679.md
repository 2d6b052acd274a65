# L679: a void of all is repeated for 10 s, and destroys keys that were relayed after it

**Closed.** A void of all first finds the highest pad that a whole node knows of, and stores that bound. A pair's pads rise, so no later try, and no errand that comes late, can touch a later key. A backward void is repeated by its IDs too.

**Found by** a model testing gateways.

**How it showed.** The peer voids all of a pair's keys, asynchronously, and gets 202. The void takes effect: the old key gets 400. The peer then sends new keys, and each is called `relayed`, so its master gets them. Those sent in the next 10 s (8 of 10 in the script) get a final 400 at the slave. The peer is never told.

**Trigger.** Any one holder of the pair is down, such as a standby that is stopped for an upgrade, and the peer flushes the pair and starts again.

**Promise.** The brief: both ends get the key or neither, and an acknowledged key survives. docs/gateways.md: a relayed key can be collected. ETSI GS QKD 020: a void is for keys "already passed to the KME", and is acknowledged.

**Cause,** at `39c58c8e`. crates/site/gateway/src/serve.rs:177-184 repeats `attempt` for 10 s while it fails. `void_inward` (holders.rs:136-137) begins each try with a new `Change::VoidAll`, which every running book applies to all that it holds *then* (book.rs:227-235), and the try fails only afterwards, for the silent holder (holders.rs:150).

**The same mistake elsewhere.** Read, not run: a holder that is catching up fails each try in the same way. A `VoidAll` errand that waits in a paused machine's socket is applied when it wakes, to rows that have come since. Each try of a backward void empties the shelf again (serve.rs:199-202).

**Cost.** Two more commits before the answer. It gets 503 unless all machines of the gateway, or of the application's node, answer and have caught up.

**Tests.** `a_void_of_all_that_a_machine_has_missed_spares_later_keys`, in `crates/keybraid/tests/processes/gateway/ending.rs`.
