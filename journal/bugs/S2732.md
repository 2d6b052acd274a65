# S2732: after one failed `C_Finalize`, a machine never initialises its token's module again

**Found by** a model trying faults from public reports.

**Promise.** HSM9: it carries on by itself when the token is back.

**Takes.** One ordinary fault: the token is away for 5 s. The module must be of the kind that needs initialising again, and its `C_Finalize` must fail meanwhile, which PKCS#11 allows. I saw that only with my own module.

**Steps.** Move `east`'s key into such a token. Take it away for 5 s.

**Expected.** New connections work again.

**Got.** None does in the next 15 s: "OpenSession failed with DeviceRemoved". `node --check` passes. The module saw one `C_Finalize` and one `C_Initialize`, and no more of either. A restart mends it.

**How often.** 4 of 4. The control, where `C_Finalize` works, passes: back in under a second.

**Cause, traced.** `Module::finalise` in `crates/site/tls/src/pkcs11/token.rs` sets `State::Loaded` before it knows the outcome. The next `library` then gets `CryptokiAlreadyInitialized`, takes the module for another program's, and sets `State::Shared`. Nothing leaves that state.

**Elsewhere.** By reading, a `Shared` module that its owner finalises is never initialised again either.

**Fix.** A module has no state that it cannot leave. After a passing fault it is initialised again, whatever `C_Finalize` said, and whoever initialised it first.

**Test.** `bugs/cases/s2732_one_failed_finalise.py`.
