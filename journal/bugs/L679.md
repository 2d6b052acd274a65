# L679: a void of all is repeated for 10 s, and destroys keys that were relayed after it

**Known issue.** A void of all is repeated for 10 s, and destroys keys that were relayed after it.

**Found by** a model testing gateways.

**What happens.** The peer voids all of a pair's keys, asynchronously, and gets 202. The void takes effect: the old key gets 400. The peer then sends new keys, and each is called `relayed`, so its master gets them. Those sent in the next 10 s (8 of 10 in the script) get a final 400 at the slave. The peer is never told.

**Trigger.** Any one holder of the pair is down, such as a standby that is stopped for an upgrade, and the peer flushes the pair and starts again.

**Promise.** The brief: both ends get the key or neither, and an acknowledged key survives. docs/gateways.md: a relayed key can be collected. ETSI GS QKD 020: a void is for keys "already passed to the KME", and is acknowledged.

**Cause.** crates/site/gateway/src/serve.rs:177-184 repeats `attempt` for 10 s while it fails. `void_inward` (holders.rs:136-137) begins each try with a new `Change::VoidAll`, which every running book applies to all that it holds *then* (book.rs:227-235), and the try fails only afterwards, for the silent holder (holders.rs:150).

**The same mistake elsewhere.** Read, not run: a holder that is catching up fails each try in the same way. A `VoidAll` errand that waits in a paused machine's socket is applied when it wakes, to rows that have come since. Each try of a backward void empties the shelf again (serve.rs:199-202).

**Fix to try.** Settle the list of IDs once, before the 202, and retry only `Change::Void` with those. Or give `VoidAll` a bound, such as the highest pad ID at the time of the call.

**Runs.** `bugs/cases/l679_void_of_all_is_done_again.py`, on release programs of 39c58c8e. `with_a_standby_down` showed it in 2 of 2, and its control held in 1 of 1.
