# S3043: after another copy renews a node that is down, this copy can send that node no settings

**Found by** a model testing connectors and the operator's tools.

**Promise.** OPS1 and OPS3. `docs/operations.md#several-operators` asks for a second renewal only before a bundle is installed.

**Takes.** Two operators, or a restored backup, and one machine that is down during `renew`.

**Steps.** Stop `west`. Run `renew --node west` in the first copy, and start `west`. In the second copy run `pull`, `add-link west east` and `sync`.

**Expected.** `west` gets the change, and keeps its present certificate until the first copy sends the new one.

**Got.** Every command exits with 1: `status 400: node.pem with node.key: the private key does not belong to the certificate`. It advises `sync` "when the rest are back", which never helps.
`west` never gets its `node.toml`, so it lacks the new link's device. A revocation does still hold there. It lasts until the first copy runs `sync`, or the second renews the node again.

**Control.** The first copy runs `sync` once `west` is back.

**Cause, traced.** `pull` brings the new certificate and no key. `own_files` (`crates/operator/cluster/src/sync.rs`) sends any certificate that differs from the one shown, with `key: None`, and the node refuses the whole update.

**Fix.** A certificate for another key is sent alone only if the machine says that it has that key. Otherwise the rest is sent, and a warning names the two ways to finish the renewal.

**Test.** `bugs/cases/s3043_renewal_by_another_copy.py`.
