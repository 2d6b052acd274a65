# L3481: an apply from a directory that lacks a pod's `gateway.toml` removes it from the pod

**Known issue.** It is what the fix of [L3064](L3064.md) leaves. The gateway has no peer from its next start, and `status` then names the machine. Applying the first directory again mends it.

**Found by** a model testing pods, by reading. The script has since shown it in the manifests.

**Promise.** OPS75 and OPS76.

**Steps.** Copy the operator's directory. Put a `gateway.toml` in a pod's bundle in the first, and apply that. Then apply the copy.

**Cause.** `gateway.toml` and its files are in no edition, and `node.toml` does not name them. So `Pod::has_keys` (`crates/operator/cluster/src/kubernetes/mod.rs`) does not miss them, and the Secret is generated without.

**A fix to try.** Leave the Secret alone if the directory enrols a foreign application at that node and lacks its `gateway.toml`. A gateway's first apply may come before that file, so it must still get a Secret.

**Test.** `without_its_gateway_file` in `bugs/cases/l3064_apply_still_takes_a_pods_keys.py`.
