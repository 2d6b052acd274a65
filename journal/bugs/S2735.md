# S2735: a removed machine's pod stays in the cluster and spends the disruption budget, so no other pod can be evicted

**Found by** a model trying faults from public reports.

**Promise.** OPS76 (each change rewrites the manifests) and OPS74.

**Takes.** Plain use: `remove-standby` or `retire-node`, and then the manual's `kubectl apply`.

**Steps.** Apply `bundle --standbys --kubernetes` to Kubernetes 1.34's API server and controllers. Run `remove-standby east`, and apply again. The script plays the kubelet, and leaves that pod unready. On real processes with read-only bundles, a removed standby exits, a retired node fails `/syncedz`, and both fail at each start.

**Expected.** The pod goes, or `admin` says what to delete.

**Got.** Its StatefulSet stays, and evictions of the three other pods that I tried are all refused. So drains and new images wait until somebody finds the cause. The operations page says only to stop a retired node, and a deleted pod is made again.

**How often.** 3 of 3. The control, which deletes the StatefulSet, passes.

**Cause, traced.** `write_manifests` (`crates/operator/cluster/src/kubernetes/mod.rs`) deletes the machine's file, and `kubectl apply` removes nothing. The pod keeps the budget's labels.

**Fix.** A process that has left keeps its manifest, with no replica, and `admin` prints the command that deletes its Secret and volume. That covers `replace --host` too.

**Test.** `bugs/cases/s2735_removed_pod_spends_the_budget.py`.
