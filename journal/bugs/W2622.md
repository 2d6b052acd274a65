# W2622: an application whose certificate has expired gets no keys, and `explain`, `doctor` and `status` say that all is well

**Known issue.** No fix has landed.

**Found by** a model testing the operator's tools.

**Promise.** DIA1 (it names a ban or caller), and TRL30 (`status` exits with 1 for anyone going without). The alert of TRL34 rests on the same count.

**Takes.** Plain use. For `status`, also one restart.

**Steps.** Alice rekeys four times a second until her certificate expires, and goes on calling. After 14 s, run `explain alice bob` and `doctor --dir`. Restart her node, wait 14 s, and run `status`.

**Expected.** Each names Alice and exits with 1, as for a revoked certificate.

**Got.** Every call fails. `explain` prints "Nothing is wrong with its sites, which served no call", and `doctor` "Fit to serve". Both exit with 0. `keybraid_shut_out_applications` is 0, and `report` gives 100% availability. `status` has `certificate-expiring` until the restart, and then exits with 0. The log and trail name only "a stranger at 127.0.0.1".

**How often.** 3 of 3. The control, with `revoke-cert` in place of expiry, passes.

**Cause, by reading.** Only a 401 puts a caller in `shut_out`, and an expired certificate fails in the handshake. `DueCallers` (`crates/site/node/src/expiry.rs`) is in memory, and hears only of callers that were let in.

**Fix.** If a chain fails only for its dates and names an enrolled application, list that as shut out, with the reason.

**Elsewhere.** Probably a caller whose CA was dropped by `drop-old-cas`.

**Test.** `bugs/cases/w2622_expired_caller_goes_unseen.py`.
