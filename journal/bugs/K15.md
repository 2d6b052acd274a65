# K15: a moved slave's key took one path, and was not marked

**Found by** a model testing the delivery of keys. The former home had one path left and sent each key whole through one relay. About half of the replies had no mark.

**Cause.** Every holder could take one path, and marked only its own copy. The new home kept whichever copy came first. See [K7](K7.md).

**Fix.** A holder that has one path says so, and takes it only once the new home allows that. The new home first gives any other holder 100 ms, and after allowing it marks whichever copy arrives. A holder whose copy is marked already says that too.

That left the mark in one holder and in the new home's memory. Now the new home stores it before it allows one path, and passes it to every holder as in [W36](W36.md). A holder stores its own mark, and the `resent` entry, before any byte leaves.

**Cost.** A key that must take one path comes a round trip and two syncs later, or 100 ms later while another holder is silent or slow.

**What that left.** The mark was missed if the marked holder was silent, the other had been down ever since, and the home that stored it had lost its disk or been left.
Every node that answers then has exactly the inputs that it has if the key was never sent.

**The rule.** Silence chooses the mark. Two nodes store a mark before a key takes one path, the sender and the home, and every later home asks both. A fetched key goes unmarked only once all holders have answered, and is marked 100 ms after the first did.
A former home that has a mark and no key keeps silent. A pair that refuses one path is spared, since none of its keys is sent so while it refuses.

**Cost.** In a move from a dead node, the keys that were waiting are marked although they took two paths, and come 100 ms later.

**What lost.** Storing the mark at every holder before the send. It refuses the key for as long as any holder is down, which is the usual reason for a move, and a holder's old disk would still forget the mark.

**Tests.** `a_key_that_either_holder_sends_over_one_path_is_marked` in `crates/lab/sim/tests/scripted/delivery/moved.rs`, and `a_key_stays_marked_…` in `visits.rs` beside it. `a_key_stays_marked_although_…` and `…_through_a_second_move_…` are in the former.
