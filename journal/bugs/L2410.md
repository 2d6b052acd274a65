# L2410: a key within a site that has no wrap yet gets none once its slave has moved

**Known issue.** It takes a site with a standby. Until the key is collected, only that site has it, so it goes with both disks. `one-copy` stays raised, and its advice does not help.

**Found by** a model checking a record of clients, in [the last check of 0.5.0](../reviews/last-check-0.5.0.md).

**Cause.** Beside a standby a key is served bare if its keepers do not answer in time, and is wrapped later. `Ledger::keeps_wrap` (`stock/ledger/wraps.rs`) passes over a moved slave's key, to save link key for bringing it to him. But it is brought only when he asks.

**A fix to try.** Wrap it as bulk traffic, behind any key that a slave waits for.

**Test.** `a_bare_key_would_get_a_second_copy_although_its_slave_has_moved`, in `crates/lab/sim/tests/scripted/standbys/fire.rs`.
