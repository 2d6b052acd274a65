# L2410: a key within a site that has no wrap yet gets none once its slave has moved

**Takes** a site with a standby. Until the key was collected only that site had it, so it went with both disks.

**Found by** a model checking a record of clients, in [the last check of 0.5.0](../reviews/last-check-0.5.0.md).

**Cause.** Beside a standby a key is served bare if its keepers do not answer in time, and is wrapped later. `Ledger::keeps_wrap` (`stock/ledger/wraps.rs`) passed over a moved slave's key, to save link key for bringing it to him. But it is brought only when he asks.

**Fix.** Such a key is wrapped like any other, but as bulk traffic from the start, and not within 5 s of a moved slave's asking for a key. Bulk alone was tried first, and starved a bulk slave that was collecting (`a_moved_bulk_slaves_backlog_…`).

**Cost.** Two pads of link key for each bare key of a moved slave.

**Test.** `a_bare_key_gets_a_second_copy_although_its_slave_has_moved`, in `crates/lab/sim/tests/scripted/standbys/fire.rs`.
