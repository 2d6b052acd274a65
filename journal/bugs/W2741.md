# W2741: in a pod, a node whose sync has failed is restarted on the same disk, and `status` is clean

**Found by** a model trying faults from public reports.

**Promise.** OPS58 holds a node down after a write that could not be made durable, and `docs/storage.md` says that it never retries, since the kernel may have dropped the data. The manifests (OPS73) have no such stop.

**Takes.** One ordinary fault: a sync fails once.

**Steps.** Fail one `fdatasync` with `EIO`. The node exits with 1. Start it again at once. That a kubelet does so is by reading: a StatefulSet's pods restart whatever their exit code.

**Expected.** It waits for the operator, or at least raises an alarm.

**Got.** It passes `/syncedz` and serves, with no alarm. Three seconds later `status` exits with 0. I saw no wrong key, and my fault drops no data.

**How often.** 4 of 4. The control, which leaves it stopped as the unit does, passes.

**Cause, traced.** Only `RestartPreventExitStatus=1` in `packaging/keybraid-node.service` keeps the rule. `crates/site/node/src/command.rs` sets that code, and the next start knows nothing of it.

**Fix.** A node that stops on a failed write leaves the file `disk-failure` in `RUNTIME_DIRECTORY`, and refuses to start while that is there. The manifests give each pod such a folder in memory, which outlasts a container's restart and goes with the pod. Systemd erases a unit's as that stops, so nothing changes there.

**Elsewhere.** The container image had the same gap under any restart policy, and now names a folder in the container's own layer. That was not run, since the image has never been built. With a read-only root, mount a folder there.

**Cost.** A pod whose disk has failed or filled stays down until it is deleted. Neither the data folder's own disk nor a new alarm is used: the first has just failed, and 0.5.0's commands could not read the second.

**Test.** `bugs/cases/w2741_restart_hides_a_failed_sync.py`.
