# L59: keys that waited for a second path kept another pair's key from its slave

**Found by** a model testing the clients. It is another case of [L36](L36.md).

**Cause.** A shipment was chosen from the first 1,024 keys that slaves waited for, and all of those needed two paths.

**Fix.** It also looks beyond them, for keys that may take one.

**Test.** `keys_that_wait_for_a_second_path_hold_up_no_other_however_many` in `crates/lab/sim/tests/scripted/delivery/visits.rs`.
