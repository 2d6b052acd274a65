# L666: a covered gateway that loses one disk loses the trail of its crossings

**Closed.** The gateway has a second machine enter each crossing in its own trail, before the key goes on: its partner, or else a machine of our application's node, or a neighbour.

**Found by** a model testing gateways.

**What happens.** A peer's key is imported and delivered. Both nodes have standbys, and `status` is clean. One of the gateway's machines loses its disk, returns and is covered again. No trail in the network now has that key's ID. Entries about a key within the network are all still there. The `issued` and `delivered` entries of the pad remain, but the only record that joined the pad's ID to the real one is gone.

**Trigger.** One lost disk, at the gateway's machine that the peer called.

**Promise.** docs/standbys.md:19: a covered node is "able to lose either machine, with its audit trail". docs/storage.md: both of a key's nodes record who got it, "so the answer outlives one lost disk", and "a returning machine copies the entries about keys that it lacks".

**Cause.** `Host::record` (crates/site/node/src/key_service/stand_in.rs:147-157) writes a crossing as an event, in the trail of that one machine. Events do not travel with commits, and refill.rs copies only entries about keys. The slave's node records only the pad's ID (crossing.rs:59-66).

**The same mistake elsewhere.** `voided` and `exported` events, and with `version_4_ids` the ID of every outward key. A gateway with no standby loses them too.

**Cost.** An errand and a commit for each crossing, beside the gateway's own. A query lists the event once for each trail. If no other machine answers within 100 ms, the key goes on without waiting.

**Test.** `bugs/cases/l666_crossings_in_one_trail.py`.
