# L3481: an apply from a directory that lacks a pod's `gateway.toml` removes it from the pod

**Known issue.** It is what the fix of [L3064](L3064.md) leaves. The gateway has no peer from its next start, and `status` then names the machine. Applying the first directory again mends it.

**Found by** a model testing pods, by reading. The script has since shown it in the manifests.

**Promise.** OPS75 and OPS76.

**Steps.** Copy the operator's directory. Put a `gateway.toml` in a pod's bundle in the first, and apply that. Then apply the copy.

**Cause.** `gateway.toml` and its files are in no edition, and `node.toml` does not name them. So `Pod::has_keys` (`crates/operator/cluster/src/kubernetes/mod.rs`) does not miss them, and the Secret is generated without.

**No rule for one Secret can mend it.** The copy is, byte for byte, the first directory as it was before the file came. That one had to give the pod a Secret, since a gateway's first apply may come before its `gateway.toml`. So the copy must too.

**Nor is it enough to leave a gateway's Secret alone** where the directory lacks that file. A pod with real devices mounts only its `items`, and such a directory cannot list the files that `gateway.toml` names. The pod would then not start at all. This was traced by reading, and not built.

**A fix to try.** Give the gateway's files a second, optional Secret, which only a directory that has them generates. Pods are not restarted by an apply, so running ones would still need the files in the first, and no apply could then take a gateway's file away. It was not attempted, since no cluster was at hand to test that.

**Test.** `without_its_gateway_file` in `bugs/cases/l3064_apply_still_takes_a_pods_keys.py`.
