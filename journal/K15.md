# K15: a moved slave's key took one path, and was not marked

**Found by** a model testing the delivery of keys. The former home had one path left and sent each key whole through one relay. About half of the replies had no mark.

**Cause.** Every holder could take one path, and marked only its own copy. The new home kept whichever copy came first. See [K7](K7.md).

**Fix.** A holder that has one path says so, and takes it only once the new home allows that. The new home first gives any other holder 100 ms, and after allowing it marks whichever copy arrives. A holder whose copy is marked already says that too.

**Cost.** A key that must take one path comes a round trip later, or 100 ms later while another holder is silent or slow. Holders do not pass the mark to each other. So if the new home restarts and fetches the key again, it is unmarked if the marked holder's answer does not come first.

**Test.** `a_key_that_either_holder_sends_over_one_path_is_marked` in `crates/lab/sim/tests/scripted/delivery/moved.rs`.
