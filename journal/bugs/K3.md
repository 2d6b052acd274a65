# K3: a device that got another number had its pad used twice

**Found by** a model testing storage.

**How it showed.** One of a link's two pairs of devices was removed. The other, now number 0, repeated old keys, and they were taken in again.

**Cause.** Spent IDs were looked up by peer and device number.

**Fix.** A node has one record of spent IDs, and looks in every window of it. A window belongs to a number in one generation of a link, so a successor cannot push its IDs out.
Two sound devices that both count from 1 now collide. `repeated-ids` says so, and `id_series` is the operator's word that they differ. A device in a series is still checked against its own past, and one in none against everything, so a forgotten name costs key and never safety.

**What lost.** Storing a hash of each key beside its ID would tell a repeat from a namesake with no setting. But it would leave facts about spent pad on the disk.

**Cost.** A lookup in each of the node's windows. Devices that count alike lose key until they are given a series. Windows of devices that have left stay, at up to 10 MB each.

**Test.** `spent::tests`, `habits::a_device_that_gets_another_number_*` and `two_devices_that_count_their_ids_alike_*`. The search renumbers devices.
