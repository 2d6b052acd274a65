# S2740: after one large enrolment every pod's Secret is too big to apply, and the manifests stop following changes

**Known issue.** No fix has landed.

**Found by** a model trying faults from public reports.

**Promise.** OPS76 (each change rewrites the manifests) and OPS59 (past 1 MiB a Secret leaves out the applications).

**Takes.** Plain use: `admin apply` enrols 6,000 applications, as many as Tidewater's 3,000 pairs can have.

**Steps.** Run `bundle --kubernetes`, that `apply`, and then `kubectl apply`.

**Expected.** Secrets that leave out the applications, as with 3,300.

**Got.** `apply` exits with 0, and warns that the manifests are out of date. Each Secret has 2.2 MB, and Kubernetes 1.34's API server refuses them: "may not be more than 1048576 bytes". A later `add-standby` exits with 0, and writes no manifest for its pod. On a running network, four more changes did not clear it.

**How often.** 4 of 4. The control, with those applications in the first network file, passes.

**Cause, traced.** `edition.json` keeps the change's description, and was 1.6 MB alone. `Pod::manifests` (`crates/operator/cluster/src/kubernetes/mod.rs`) cannot leave it out. By reading `crates/site/config/src/edition.rs`, it stays until 128 KiB of newer descriptions follow, or 1,000 changes.

**Fix.** In a network with pods, drop such a description once the trails have it. Exit with 1 while the manifests are behind.

**Elsewhere.** By reading, `renew` in `crates/site/node/src/pod.rs` sends the edition too, so pods cannot save renewals meanwhile.

**Test.** `bugs/cases/s2740_one_enrolment_outgrows_every_secret.py`.
