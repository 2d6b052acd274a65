

**Since then,** a lone machine [wraps](../decisions/wrapped-keys.md) every key that lacks a sound wrap, however its standby went. `a_standby_whose_change_lost_a_race_…` in `processes/last_copies.rs` and `a_local_key_that_a_dead_standby_had_…` in `scripted/standbys/exposed.rs` show that.
