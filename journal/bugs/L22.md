# L22: a raised lifetime was ignored

**Found by** three models, testing the core, the settings and records of clients. After `key_lifetime_s` was raised, new keys got 400 at the old lifetime plus ten minutes.

**Cause.** A key's expiry was fixed when it was bound, and the slave's node never hears of the issue. For the same reason a shorter setting at the slave's node cut a key's life short.

**Fix.** A key keeps only when it was entered. Its lifetime is the longest that has been in force since, so a fall shortens no held key's life. That holds through a restart too ([L61](L61.md)). The source tells the destination its setting, which that stores (`ledger/terms.rs`).

**Cost.** One small record for each stock. A slave's node can no longer keep keys for less time than the master's.

**Test.** `a_raised_lifetime_holds_…`, `a_lowered_lifetime_holds_…`, `the_slaves_node_keeps_a_key_…` in `crates/lab/sim/tests/scripted/delivery/lifetimes.rs`. The fault search now raises lifetimes.
