# K3660: a slave's node served an expired key until its source had told it

**Found by** a model checking a record of clients. It is what was left of [K3220](K3220.md).

**How it showed.** After a hand-over at the slave's node, on a line of 0.5 Mbit/s, expired keys were served up to 20 s late. With no fault it was up to a second. The run with the slow line was not traced.

**Promise.** KEY18: an unread key waits for `key_lifetime_s`.

**Cause.** A destination did not know a key's age. It asked its source only about the keys of a backlog that it had been warned of in that session, and the warning can queue behind other traffic.

**Fix.** It has the age now ([K2441](K2441.md)), so it asks about any key that is over by its own count. The source still decides. If that is silent for a second the key is served, since its source may have promised it longer.

**Cost.** A call for such a key waits a round trip, or is refused for a second if the source has just failed.

**Test.** `a_slaves_node_serves_no_key_past_its_end_that_it_has_yet_to_be_told_of`, in `crates/lab/sim/tests/scripted/delivery/ages.rs`. It fails without the fix. [K4041](K4041.md) is left.
