# L2271: an imported key is lost with all disks of its gateway and its slave's node

**Limit of the design.** It is what [L78](L78.md) leaves. It takes an old or empty disk at every machine of both nodes, where the promise covers one machine at a time.

**How it shows.** Another operator's key has been acknowledged, and its slave has not collected it. Every machine of the gateway and of the slave's node is then restored from before the key, or emptied. The slave gets 400.

**Cause.** Such a key is a pad in the core and a row in the gateway's book. A stray copy of a standby can give the pad back, as for any key. But rows go only to the machines that the map lists, so no disk has the key's bytes any more.

**Why it stays.** More copies would only raise the number of disks that must be lost. The slave cannot be told more than 400, since no disk tells this ID from one that was never sent, as [L78's proof](L78.md#what-is-proved) shows.

**Test.** `a_peers_key_outlives_a_restore_if_any_disk_that_was_sent_its_row_does`, in `crates/site/gateway/src/search/repeats.rs`. It also shows that either node's disk is enough.
