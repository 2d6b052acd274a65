# K14: an `id_series` cut a device off from its own past

**Found by** a model testing the link devices, after the fix of [K3](K3.md).

**How it showed.** Two devices of one link were each given a series, and one was then removed. The other repeated keys from before it had its series, and about 900 keys were delivered under used pad.

**Cause.** A series was joined to its unnamed past only while its peer, number and link generation all stayed the same.

**Fix.** What was taken under no series may be any device's past, so every device is checked against it.

**What lost.** Noting which unnamed window a series takes over would cost less key. But it misses a device that is named and renumbered in one change, or renumbered first.

**Cost.** A device that counts its IDs loses keys until it is past those that others gave under no series: at most their windows, once all are named.

**Test.** `spent::tests::a_device_keeps_the_past_that_it_had_before_its_series_wherever_it_goes`.
