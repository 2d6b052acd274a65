# L39: a moved slave never got its keys while its class was refused

**Found by** a model testing the core. With no fault, it got `peer_unreachable` until the keys expired.

**Cause.** The new home asks in a stock's session, and the new stock's first secret was shipped in the key's own class.

**Fix.** A secret that is asked for by a node to which any application has moved is shipped at any price.

**Cost.** Not fixed: a shielded key cannot reach a node that has no two paths without a common relay, nor a key whose pair refuses one path a node that has only one. The slave gets 503, and can collect it if it is moved back.

**Test.** `a_moved_slave_gets_its_key_although_its_class_is_being_refused` in `crates/lab/sim/tests/scripted/delivery/resending.rs`.
