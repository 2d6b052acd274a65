# P3606: a lone burst on top of a steady load can be shed although it would drain

**How it showed.** At a site with a steady load of over 1,000 calls a second, the first burst in 10 minutes that took over 30 ms to arrive could have much of it refused as `overloaded`. One of 900 rekeys at a site with a standby lost 466. In `bench reconnect`, connected pairs missed 17 to 800 rekeys. A build from before the rule served both. It was in no release.

**Found by** a model testing [P3602](P3602.md)'s fix. It is what is left of [P3860](P3860.md).

**Cause.** For its first 50 ms such a burst is the same as the start of an overload, which [must be met by then](../decisions/meeting-an-overload.md#why-the-first-50-ms-decide) where a standby shares the cores.

**Fix.** Every rise is taken for a burst until it has lasted 0.2 s. Until then a call is refused only if it meets 110 ms of queue on its whole way ([P4103](P4103.md)). The memory of earlier bursts is deleted.

**Cost.** A real overload is met up to 0.17 s later, so more of its first calls are late ([S2420](S2420.md)). [The decision](../decisions/meeting-an-overload.md#bursts-come-first) has the figures.

**Test.** `a_burst_on_top_of_a_steady_load_is_served_in_full` in `crates/site/node/src/key_service/throttle.rs`, which served 55% with the old rule, and `bursts_on_top_of_a_steady_load_are_no_surge` in `crates/site/https/src/demand.rs`.
