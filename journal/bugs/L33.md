

**Since then,** [wrapped keys](../decisions/wrapped-keys.md) have replaced shares, and closed both open cases. A wrap has a check value, so an altered pad loses the key, and keys from before the upgrade are wrapped.
`a_keeper_that_alters_its_pad_…` in `scripted/keepers.rs` and `a_key_within_one_node_from_before_the_upgrade_…` in `processes/upgrade.rs` show that.
