# P2737: a key in a token that asks for a PIN with each signature is refused

**Known issue.** Fixed for the two kinds of RSA key. One that asks for a PIN with each signature is still refused, with a message that says so.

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

**Fix.** If the token refuses the RSA mechanism that hashes, it is given a digest. A key keeps whichever schemes pass a trial, so a CA needs only PKCS#1 v1.5. A key that allows too little is told what it must allow. `docs/hsm.md` lists the mechanisms.

**Cost.** An RSA key makes two trial signatures as it is loaded, where it made one.

**Left.** `CKA_ALWAYS_AUTHENTICATE` needs a login between `C_SignInit` and `C_Sign`. The `cryptoki` crate makes those two in one call, and ECDSA of a digest has no multi-part form.

**Elsewhere.** `storage-key --wrap` (`wrap.rs`) needs AES-GCM with its own random nonce. It exits with 2 through p11-kit 0.24's real client, and with a module that wants a nonce of zeros, as a cloud HSM's users report.

**Tests.** `a_key_with_limits_works_or_is_told_what_it_must_allow`, in `crates/keybraid/tests/processes/hsm/mod.rs`, which fails without the fix. `bugs/cases/p2737_keys_that_real_tokens_have.py` is expected to fail for what is left.
