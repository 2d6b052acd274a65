# P2737: three common kinds of key in a token are refused, with only a PKCS#11 code

**Known issue.** No fix has landed.

**Found by** a model trying faults from public reports.

**Promise.** HSM1: a URI can name an operator's, an application's or the CA's RSA or P-256 key.

**Takes.** Plain use. SoftHSM2 itself enforces each limit.

| Key | Command | Got |
|---|---|---|
| `CKA_ALWAYS_AUTHENTICATE`, as in a smart card's signing slot | `request --role operator` | "Sign failed with UserNotLoggedIn" |
| RSA that allows `CKM_RSA_PKCS_PSS`, but no mechanism that hashes too | `request` | "SignInit failed with MechanismInvalid" |
| An RSA CA that allows only PKCS#1 v1.5 | `bundle --ca-key` | The same |

**Expected.** Each works, or the message names what the key must allow.

**How often.** 3 of 3 each. The controls, with no limit on the key, pass.

**Cause.** By reading `crates/site/tls/src/pkcs11/key.rs`; the codes fit. `sign` makes no `CKU_CONTEXT_SPECIFIC` login, and has the token hash for RSA, although not for ECDSA. `Key::check` tries only the first scheme, which is PSS.

**Fix.** Log in again after `C_SignInit` where the key asks. Fall back to signing a digest. Keep whichever schemes pass the trial.

**Elsewhere.** `storage-key --wrap` (`wrap.rs`) needs AES-GCM with its own random nonce. It exits with 2 through p11-kit 0.24's real client, and with a module that wants a nonce of zeros, as a cloud HSM's users report. List the needed mechanisms in `docs/hsm.md`.

**Test.** `bugs/cases/p2737_keys_that_real_tokens_have.py`.
