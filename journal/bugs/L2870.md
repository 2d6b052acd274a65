# L2870: applying the Kubernetes manifests takes running pods' keys away, so they cannot start again

**Found by** a model testing the operator's tools.

**Promise.** OPS75, OPS76 and B6.

**Takes.** Plain use by two operators, or a restored directory. `bundle` says to apply "after each renewal or new machine".

**Steps.** One operator changes something and applies. Another runs `pull`, later applies, and the pod restarts.

**Expected.** The pod keeps its keys.

**Got,** with a real API server and the pods of `packaging/test_kubernetes.py`:

| Before the apply | The pod's Secret | Runs |
|---|---|---|
| A colleague's `renew` | Loses `node.key` | 2 of 2 |
| A colleague's new pod | Loses `storage.key` | 2 of 2 |
| A colleague's `replace` | Loses both | 1 of 1 |
| `restore`, with `kustomization.yaml` copied back | Gets another `storage.key` | 2 of 2 |

The next start exits with 2. Until then `status` was clean, in the two cases where I looked. After `restore` every pod's key is overwritten, and no backup has them. Mending W2625 would make that the normal course.

The controls, which apply the first directory, pass.

**Cause, traced.** `Pod::manifests` (`crates/operator/cluster/src/kubernetes/mod.rs`) lists whatever files the bundle has, even `node.key.old1`. `pull` brings no private key, and `restore` draws new storage keys.

**Fix.** A bundle that lacks its machine's key or storage key generates no Secret, so an apply leaves the cluster's as it is. `restore` draws no storage key for a pod. Files that were set aside stay out of a Secret.

A Secret of its own for the keys was not taken. The first apply would move the keys out of the Secret that running pods have mounted.

**Cost.** Such a directory cannot bring a machine's own settings into its Secret, though `sync` still sends them to the machine. A pod whose Secret is lost too needs `replace`.

**Test.** `bugs/cases/l2870_apply_takes_a_pods_storage_key.py`.
