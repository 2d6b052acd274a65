# K15: a moved slave's key took one path, and was not marked

**Known issue.** A moved slave's key can lack its single-path mark if every record of that is lost or out of reach. No node can tell.

**Found by** a model testing the delivery of keys. The former home had one path left and sent each key whole through one relay. About half of the replies had no mark.

**Cause.** Every holder could take one path, and marked only its own copy. The new home kept whichever copy came first. See [K7](K7.md).

**Fix.** A holder that has one path says so, and takes it only once the new home allows that. The new home first gives any other holder 100 ms, and after allowing it marks whichever copy arrives. A holder whose copy is marked already says that too.

That left the mark in one holder and in the new home's memory. Now the new home stores it before it allows one path, and passes it to every holder as in [W36](W36.md). A holder stores its own mark, and the `resent` entry, before any byte leaves.

**Cost.** A key that must take one path comes a round trip and two syncs later, or 100 ms later while another holder is silent or slow.

**What no rule can cover.** The mark is missed if the marked holder is silent, the other has been down ever since, and the home that stored it has lost its disk or been left.
Every node that answers then has exactly the inputs that it has if the key was never sent, and the slave has simply moved from a dead node. So a rule that marks or refuses here does so for every key in such a move:
it would call two-path keys weaker, or lose them with the dead node. The key's pair accepts one path, since no other's is ever sent so.

**Tests.** `a_key_that_either_holder_sends_over_one_path_is_marked` in `crates/lab/sim/tests/scripted/delivery/moved.rs`, and `a_key_stays_marked_…` in `visits.rs` beside it. `a_key_stays_marked_although_every_record_…` in the former is expected to fail.
