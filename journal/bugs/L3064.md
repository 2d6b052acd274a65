# L3064: with real link devices, an apply from another directory still leaves a pod unable to start

**Found by** a model testing the fixes of the clients, the proxy and pods.

**Promise.** OPS75, OPS76 and B6. This is what L2870's fix left.

**Takes.** Plain use: a pod with a real device, whose files are in `devices/PEER/`, and a restored or second directory.

**Steps and results.**

1. `backup`, `restore`, and apply the restored directory. The Secret is left alone, but the StatefulSet's `items` no longer lists `storage.key`, so the pod does not mount it. Nothing shows until its next start. On a real API server, `keybraid node --check` on the files that would be mounted fails with `storage.key: No such file`. Applying the first directory again mends it.
2. Olga runs `add-link --device`. Piet, who has the machine's `node.key` and `storage.key`, pulls and applies. His generator lacks `devices/east/client.key`, which `node.toml` names, so the apply removes it from the Secret.
3. `add-link --device` in a restored directory, and apply. `items` names three files that the untouched Secret lacks, so the volume cannot be mounted. Seen once, on the API server.

The script has 1 and 2, and reads the manifests. Its controls, with no device and with a copy made after the change, hold.

**0.5.0** has 2. It wrote no manifests after a restore, so 1 and 3 are new.

**Cause, traced.** `Pod::manifests` (`crates/operator/cluster/src/kubernetes/mod.rs`) makes `items` from the files that this directory has, as soon as one is in a subfolder. `Pod::has_keys` looks only at `key` and `storage_key`.

**Elsewhere, by reading.** `gateway.toml` and its files are in no edition either, so a second operator's apply removes them.

**Fix.** `items` lists the files that `node.toml` names as well as those that this directory has, and each is optional. A directory that lacks any of them, a device's included, leaves the Secret alone.

**Left.** An apply from a directory that lacks a pod's `gateway.toml` removes it from the Secret. `status` then names the machine. That is [L3481](L3481.md).

**Test.** `bugs/cases/l3064_apply_still_takes_a_pods_keys.py`.
