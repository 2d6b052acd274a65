# S421: a recovered pair stopped when its recovery node lost its disk

**Found by** the fault search, in 2 of 1,600 seeds that lose a site.

**How it showed.** A recovery node's disk was emptied while the site was cut off. A pair within that site got `catching_up` there for good, even with the site back.

**Cause.** A site sent its masks only while some application had yet to be recovered.

**Fix.** It sends them to each of its applications' recovery nodes, before a recovery and after.

**Test.** `a_recovery_node_that_loses_its_disk_denies_no_key_and_has_each_once_the_site_is_back` in `crates/lab/sim/tests/scripted/recovery.rs`.
