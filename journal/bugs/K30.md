# K30: an upgraded node with no holder issues keys that are not hybrid

**Known issue.** A machine that was installed from release 0.2.0 has no `mask.key`. While no node can hold a mask, as in a network of two or three, its keepers can read keys within it. Copy that file from its bundle after any change of the directory, and restart it.

**Found by** a model [testing hybrid keys](../reviews/hybrid-keys.md). It is what remains of [K27](K27.md).

**How it shows.** A triangle was upgraded, changed and synced. The next key between two applications of one node had `"hybrid": false`. The status was clean, and the log said nothing of it.

**Cause.** The directory's bundles get the file, and nothing sends it to a running machine.

**Fix to try.** Have `sync` send it to a machine that has none, and raise an alarm until then.

**Test.** `bugs/cases/k30_upgraded_node_has_no_mask.py`.
