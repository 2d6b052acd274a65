# W2625: a restored directory has no Kubernetes manifests, and no later change writes them

**Found by** a model testing the operator's tools.

**Promise.** OPS25 (`restore` gives a working directory), and OPS76 (each change rewrites the manifests, and a pod's host adds a pod).

**Takes.** One ordinary fault: the operator's directory is lost, and restored. No cluster is needed to see it.

**Steps.** Run `bundle --kubernetes keys`, `backup` and `restore`. In the restored directory, run `add-node` with the host `centre-0.keybraid.keys.svc`.

**Expected.** `kustomization.yaml`, and a manifest for the new pod.

**Got.** Both commands exit with 0, and the directory has no manifests. `bundle` overwrites no file, so I found no command that brings them back.

**How often.** 4 of 4. The control, in the first directory, passes.

**Cause, traced.** `back_up` (`crates/operator/cluster/src/backup.rs`) leaves them out. `follow_change` (`kubernetes/mod.rs`) writes them only if `kustomization.yaml` is there already.

**Take care,** by reading: `restore` gives each bundle a new `storage.key`, and each Secret is made from its bundle's files. So applying restored manifests would replace the storage key of every running pod, and each would refuse its volume at its next start. An operator who copies `kustomization.yaml` back meets that today. The Secret must keep its own key. The same holds after `storage-key`, where the manual says to delete the directory's.

**Fix.** `restore` writes the manifests if any machine is a pod, and each later change follows. They have no Secrets, by [L2870](L2870.md)'s fix. A directory that 0.5.0 restored still gets none, since its storage keys are not the pods'.

**Test.** `bugs/cases/w2625_restore_leaves_out_the_manifests.py`.
