# S3002: waiting keys fill a node's disk, and the manual's remedy does not start it again

**Known issue.** The node runs again once its volume has been enlarged, and no key is lost.

**Found by** a model testing the system's limits.

**Promise.** DSK6 ("After a full disk, a node starts once space is freed or `[audit] megabytes` is lowered"), and so B6, since the keys on that disk cannot be collected.

**Takes.** plain use within the default quotas, on a volume that the backlog outgrows. The script scales the volume down to 24 MB.

**Steps.** A master at west takes keys that its slaves at east do not collect. At about 50,000 keys, east stops with `the disk is full`. Set `[audit] megabytes = 1`, and start it three times.

**Expected** west is refused before east dies, or else east starts. **Got** each start ends with `cannot write store.db: the disk is full`. The volume holds nothing else to free. The keys cannot be collected or expire, since the node does not run.

On volumes of 40 MB the same happened at the slave's node and at the master's. Adding 3 MB, and then 10 MB, let each start, but it stopped again within 4 s with no call made. With 30 MB more it ran, and every key could be collected at the slave's node. It showed in 3 of 3 runs.

**Control.** The slaves collect, so the trail fills the volume. Lowering `megabytes` then starts the node.

**Cause** (read; sizes measured). Nothing refuses new keys or deeds as the disk fills, although `history` already watches the free space. `RESERVE_BYTES` (`store/src/reserve.rs`) is 2 MB, but a start must fold two journals of over `FOLD_BYTES`, 4 MB, each. It is enough only if there is a trail to drop. The growth after a start is not traced.

**A fix to try.** Below a margin of free space, stop binding and storing new keys and deeds, refuse `enc_keys` as `overloaded`, raise an alarm, and go on serving `dec_keys`. Make the reserve as large as both journals.

**What stands in the way,** by reading. The full node is often not the one that issues. A destination, a recorder and a standby would each need a message that makes the source refuse. A larger reserve alone only puts the stop off. None of this was built.

**Test.** `bugs/cases/s3002_waiting_keys_fill_a_disk.py`.
