# S2738: a Python client with a wrong key label ends its program's own sessions with the token

**Found by** a model trying faults from public reports.

**Promise.** HSM1 and CLI16: a client takes a URI. `State::Shared` shows that the program's own use is meant to be left alone.

**Takes.** Plain use and one slip. The program uses the same module itself, and made its client first.

**Steps.** Make a client whose key is in SoftHSM2. Call `C_Initialize`, which says that it is initialised already, and open a session. After 1.5 s, make a second client with a misspelt label.

**Expected.** That client fails, and nothing else changes.

**Got.** The program's own session now gives `CKR_SESSION_HANDLE_INVALID`.

**How often.** 4 of 4. The control, with the right label, passes.

**Cause, traced.** `Module::run` (`crates/site/tls/src/pkcs11/token.rs`) finalises the module after any `Fault::Passing`, and a missing key is one. It knows of another user only if that one initialised first. `in_use` does not cover the program's threads, so by reading one that is inside the module then could crash.

**Elsewhere.** By reading, the Rust client too. So would any passing fault of one token, for the sessions with another token of that module.

**Fix.** Only Keybraid's own programs finalise a module. A client closes its own sessions, and initialises the module again, which does no harm.

**Test.** `bugs/cases/s2738_client_ends_its_programs_sessions.py`.
