# W2210: a slave that had moved to its key's source could get the key again after reading it

**Found by** the fault search, in seed 10996716280788, as a collected key that stayed stored.

**How it showed.** A slave had moved three times, last to the node of its master. It read the key there, which finished it. A second call came before the first home had heard of that. It got the key again, marked as a possible repeat, where 400 was due. That reply was dropped, so the copy stayed for its lifetime.

**Cause.** An ID does not name its destination. So a source calls a key finished only if it would hold it in the stock with each of the slave's homes, and it had never compared the stocks with two of them. It asked the homes, and the first shipped its copy.
Other holders that are silent are [asked again](K2141.md), but a node did not ask itself.

**Fix.** A holder's answer names the key's destination. If that is the holder itself, the source looks in that one stock, and takes the key for finished if it would be there.

**Cost.** The holder still ships it once for nothing.

**Tests.** `a_source_fetches_no_key_that_its_slave_has_just_read_there` in `crates/lab/sim/tests/scripted/delivery/visits.rs`, and the seed in `crates/lab/sim/tests/search.rs`.
