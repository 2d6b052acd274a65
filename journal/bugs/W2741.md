# W2741: in a pod, a node whose sync has failed is restarted on the same disk, and `status` is clean

**Known issue.** No fix has landed.

**Found by** a model trying faults from public reports.

**Promise.** OPS58 holds a node down after a write that could not be made durable, and `docs/storage.md` says that it never retries, since the kernel may have dropped the data. The manifests (OPS73) have no such stop.

**Takes.** One ordinary fault: a sync fails once.

**Steps.** Fail one `fdatasync` with `EIO`. The node exits with 1. Start it again at once. That a kubelet does so is by reading: a StatefulSet's pods restart whatever their exit code.

**Expected.** It waits for the operator, or at least raises an alarm.

**Got.** It passes `/syncedz` and serves, with no alarm. Three seconds later `status` exits with 0. I saw no wrong key, and my fault drops no data.

**How often.** 4 of 4. The control, which leaves it stopped as the unit does, passes.

**Cause, traced.** Only `RestartPreventExitStatus=1` in `packaging/keybraid-node.service` keeps the rule. `crates/site/node/src/command.rs` sets that code, and the next start knows nothing of it.

**Fix.** On a failed write, leave a mark outside the data's disk, such as in an `emptyDir` in memory, which outlasts a container's restart. With that mark, refuse to start, or raise an alarm and treat the disk as an old one.

**Elsewhere.** By reading, the container image under any restart policy.

**Test.** `bugs/cases/w2741_restart_hides_a_failed_sync.py`.
