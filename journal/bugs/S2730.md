# S2730: the disruption budget lets a site's second machine be evicted while its first has no pod

**Found by** a model trying faults from public reports.

**Promise.** OPS74: one pod at a time, until `/syncedz` passes.

**Takes.** Plain use for a short gap. One ordinary fault for a long one: the new pod is delayed, as by a quota or an admission webhook.

**Steps.** Apply `bundle --standbys --kubernetes` to Kubernetes 1.34's API server, with its disruption and StatefulSet controllers. The script plays the kubelets. Evict `west-0` and let it end, with the pods' quota full. Evict `west-standby-0`.

**Expected.** Refused.

**Got.** Granted, so both of the site's machines are gone. With no quota, the budget still allowed another eviction for 5 to 35 ms in 20 of 20 rounds. A loop of trial evictions got through in 1 of 10.

**How often.** 3 of 3 with the quota. The control, with `minAvailable: 5`, passes.

**Cause, traced.** `crates/operator/cluster/src/kubernetes/shared.yaml` has `maxUnavailable: 1` over StatefulSets of one pod each. Kubernetes finds the expected number through the pods that exist. Once a pod is gone its StatefulSet no longer counts: `expectedPods` fell from 6 to 5, and `disruptionsAllowed` rose to 1.

**Fix.** The budget has a `minAvailable` of one less than the namespace's machines.

**Test.** `bugs/cases/s2730_budget_lets_a_second_pod_go.py`.
