# An heir starts with bound keys

A near stock earmarks all but its next few ready keys for its standby. [The module](../../crates/site/core/src/earmarks.rs) has the rule.
