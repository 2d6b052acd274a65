# W669: an ID falls across a gateway after a standby has come and gone

**Known issue.** An ID falls across a gateway after a standby has come and gone.

**Found by** a model testing gateways.

**What happens.** A master gets an ID below one that it had before. There is no second copy and no bad disk, so this is not W531.

**Trigger.** The master's node has one machine. A slow answer from the peer leaves a ready key there. Then `add-standby`; the standby serves the master a later key; `remove-standby`. At the next slow answer the old ready key is given out. It must all fall within a twelfth of `key_lifetime_s`, five minutes by default.

**Promise.** The brief: "Per pair, IDs strictly increase." README.md.

**Cause.** A ready key is good while `route.terms` is the same (crates/site/gateway/src/ready.rs:110), and that is a hash of the *present* machines (crates/site/node/src/key_service/stand_in.rs:75-82), so it returns to its old value. With no partner in the map, `joint_mark` (ready.rs:173-175) claims to cover all time.

**The same mistake elsewhere.** `Copying::terms` uses the same hash, but is dropped at each change that the node sees.

**Fix to try.** Clear a pair's shelf whenever its terms change, in the loop that calls `catch_up`. Or put something that never returns into the terms, such as the count of revoked machines, since a machine that was cut off may skip the edition between.

**Runs.** `bugs/cases/w669_ready_key_outlives_a_standby.py`, on release programs of 39c58c8e. `after_add_and_remove_standby` showed it in 2 of 2, and its control held in 1 of 1.
