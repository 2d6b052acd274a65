# K19: a device whose series was renamed lost its past

**Found by** a model testing the core. It is another case of [K14](K14.md).

**How it showed.** A device's `id_series` was renamed by `apply`, and the link's other device was removed later. The first then repeated old keys, and about 900 keys were delivered under used pad.

**Cause.** A node joins two series only while the peer, the device's number and the link's generation stay the same.

**Fix.** `apply` and a hand edit may not change or drop the series of a device that stays on its link. A new name then always comes with a retirement, which the manual gives as the way to drop a past.

**What lost.** Joining, at the node, any two series that once shared a place misses a renaming in the same change as a new generation.

**Test.** `topology::a_device_keeps_its_series_until_its_link_is_retired`, in which the renaming succeeded before the fix.
