# L8: a takeover erased the keys of a new name

**Found by** a model testing the delivery of keys. A standby that had yet to hear of an enrolment took over, and the slave got 400.

**Cause.** The daemon took any name that it could not find as revoked.

**Fix.** That path is deleted. The core is given each name's revocation count, and erases a key only when a count is higher than the one stored with it. See [A1](A1.md).

**Cost.** Keys of a name that is deleted by hand from an unsigned directory now wait to expire.

**Test.** `a_node_that_starts_without_a_name_keeps_its_keys` in `crates/keybraid/tests/processes/editions.rs`, and `a_node_that_knows_of_fewer_revocations_erases_nothing` in `crates/lab/sim/tests/scripted/delivery/revocation.rs`.
