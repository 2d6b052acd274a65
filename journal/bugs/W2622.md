# W2622: an application whose certificate has expired gets no keys, and `explain`, `doctor` and `status` say that all is well

**Known issue.** Fixed in part. A caller is named only by a machine that let it in before the expiry, and has not restarted since.

**Found by** a model testing the operator's tools.

**Promise.** DIA1 (it names a ban or caller), and TRL30 (`status` exits with 1 for anyone going without). The alert of TRL34 rests on the same count.

**Takes.** Plain use. For `status`, also one restart.

**Steps.** Alice rekeys four times a second until her certificate expires, and goes on calling. After 14 s, run `explain alice bob` and `doctor --dir`. Restart her node, wait 14 s, and run `status`.

**Expected.** Each names Alice and exits with 1, as for a revoked certificate.

**Got.** Every call fails. `explain` prints "Nothing is wrong with its sites, which served no call", and `doctor` "Fit to serve". Both exit with 0. `keybraid_shut_out_applications` is 0, and `report` gives 100% availability. `status` has `certificate-expiring` until the restart, and then exits with 0. The log and trail name only "a stranger at 127.0.0.1".

**How often.** 3 of 3. The control, with `revoke-cert` in place of expiry, passes.

**Cause, by reading.** Only a 401 puts a caller in `shut_out`, and an expired certificate fails in the handshake. `DueCallers` (`crates/site/node/src/expiry.rs`) is in memory, and hears only of callers that were let in.

**Fix.** A handshake that fails for a certificate's age gives the date of its end. The node looks for that second among the callers that it had let in with a due certificate, and that have shown no other since. It lists those as shut out, so `explain`, `doctor`, `status` and the alert see them. A name in the failed handshake is not used: the chain is refused before the caller has proved its key, so anyone with a copy of an old certificate could raise a page.

**Left.** That list is in memory. To name a caller after a restart, the handshake would have to go on until the key is proved, and only then fail. That changes the verifier that guards every call, and was not tried.

**Elsewhere.** A caller whose trusted CA has expired or was dropped is not named either.

**Cost.** If several applications' certificates ended in the same second, one that keeps calling has the idle ones listed too. A stranger can have such an idle one listed, but no application whose last certificate is good.

**Test.** `an_application_that_goes_on_calling_after_its_certificate_has_expired_is_named`, in `crates/keybraid/tests/processes/certificates/access.rs`. `bugs/cases/w2622_expired_caller_goes_unseen.py` is expected to fail for the restart.
