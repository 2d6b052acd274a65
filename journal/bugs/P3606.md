# P3606: a lone burst on top of a steady load can be shed although it would drain

**Known issue.** At a site with a steady load of over 1,000 calls a second, the first burst in 10 minutes that takes over 30 ms to arrive can have much of it refused as `overloaded`, once it queues for 60 ms, or 20 with a standby. Release 0.5.0 served such a burst.

**Found by** a model testing [P3602](P3602.md)'s fix. It is what is left of [P3860](P3860.md).

**Cause.** For its first 50 ms such a burst is the same as the start of an overload, which [must be met by then](../decisions/meeting-an-overload.md#why-the-first-50-ms-decide) where a standby shares the cores.

**Fix to try.** Begin the bound from the line's own pace, and not from the steady rate, and lift it as soon as the rise has ended. Less of the burst would then be shed.

**Test.** `nor_would_the_first_be` in `crates/site/https/src/demand.rs` shows the mistaken finding, and not the refusals.
