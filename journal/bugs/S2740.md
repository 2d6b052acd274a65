# S2740: after a large enrolment in a network that has never run, its pods get no Secret

**Known issue.** It is fixed for a network that runs. For one that has not, put the applications in the first network file.

**Found by** a model trying faults from public reports.

**Promise.** OPS76 (each change rewrites the manifests) and OPS59 (past 1 MiB a Secret leaves out the applications).

**Takes.** Plain use: `admin apply` enrols 6,000 applications, as many as Tidewater's 3,000 pairs can have.

**Steps.** Run `bundle --kubernetes`, that `apply`, and then `kubectl apply`.

**Expected.** Secrets that leave out the applications, as with 3,300.

**Got.** `apply` exits with 0, and warns that the manifests are out of date. Each Secret has 2.2 MB, and Kubernetes 1.34's API server refuses them: "may not be more than 1048576 bytes". A later `add-standby` exits with 0, and writes no manifest for its pod. On a running network, four more changes did not clear it.

**How often.** 4 of 4. The control, with those applications in the first network file, passes.

**Cause, traced.** `edition.json` keeps the change's description, and was 1.6 MB alone. `Pod::manifests` (`crates/operator/cluster/src/kubernetes/mod.rs`) cannot leave it out. By reading `crates/site/config/src/edition.rs`, it stays until 128 KiB of newer descriptions follow, or 1,000 changes.

**Fix.** No description of over 256 KiB is kept once the trails have it, where that was 2 MiB. In a directory with pods, `sync` signs the same files again to drop it. Until then a bundle that is too large gets no Secret, so an apply leaves the cluster's as it is, and the other manifests follow each change. A restore of such a directory no longer fails.

**Cost.** A machine that missed such a change, and gets only a later edition, has no line for it in its own trail. Two other trails do. Under approvals the description waits for the next change.

**Left.** The trails learn of each enrolment only from the signed description, so it cannot go before a machine has run, and no pod can start without its edition. It compresses to a quarter, which would only move the limit. By reading, `renew` in `crates/site/node/src/pod.rs` sends the edition too, so pods cannot save renewals until that `sync`.

**Test.** `bugs/cases/s2740_one_enrolment_outgrows_every_secret.py`. Both cases fail without the fix, and the second is expected to fail for what is left.
