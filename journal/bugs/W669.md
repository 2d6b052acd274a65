# W669: an ID falls across a gateway after a standby has come and gone

**Closed.** Every change of the map drops all ready keys.

**Found by** a model testing gateways.

**How it showed.** A master gets an ID below one that it had before. There is no second copy and no bad disk, so this is not W531.

**Trigger.** The master's node has one machine. A slow answer from the peer leaves a ready key there. Then `add-standby`; the standby serves the master a later key; `remove-standby`. At the next slow answer the old ready key is given out. It must all fall within a twelfth of `key_lifetime_s`, five minutes by default.

**Promise.** The brief: "Per pair, IDs strictly increase." README.md.

**Cause,** at `39c58c8e`. A ready key is good while `route.terms` is the same (crates/site/gateway/src/ready.rs:110), and that is a hash of the *present* machines (crates/site/node/src/key_service/stand_in.rs:75-82), so it returns to its old value. With no partner in the map, `joint_mark` (ready.rs:173-175) claims to cover all time.

**The same mistake elsewhere.** `Copying::terms` uses the same hash, but is dropped at each change that the node sees.

**Cost.** Each pair with a slow peer has one call refused after such a change.

**Tests.** `bugs/cases/w669_ready_key_outlives_a_standby.py`.
