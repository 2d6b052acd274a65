# S2736: a program that uses our client libraries leaves its session open in the token as it ends

**Found by** a model trying faults from public reports.

**Promise.** HSM1: `keybraid key` takes a URI. PKCS#11 asks for a `C_Finalize` after each `C_Initialize`.

**Takes.** Plain use, with a token that learns of a process's end only by a timeout. Users of one common USB HSM report 16 sessions, each kept for 30 s.

**Steps.** With a token that has 16 sessions for all its users, run `request` once, and then `keybraid key new` again and again.

**Expected.** Each is served.

**Got.** The sixteenth fails: "OpenSession failed with SessionCount". In a trace of three calls, the module saw three each of `C_Initialize`, `C_OpenSession` and `C_Login`, and no `C_CloseSession`, `C_Logout` or `C_Finalize`. A Python client that leaves `with` and exits does the same.

**How often.** 3 of 3, with my own module's limit. The control, where the token takes its sessions back, passes.

**Cause, traced.** Sessions stay in `Module::idle` (`crates/site/tls/src/pkcs11/token.rs`), and `exit_without_destructors` (`crates/site/node/src/command.rs`) also skips the module's own tidying.

**Fix.** Each of our own programs closes its sessions before it ends, unless a call is under way. That has a thread of its own, and a limit of 1 s, which is the most that it costs. The module is not finalised, since other threads may still enter it.

A library has no such moment, so it closes its sessions when the last holder of a token's key is dropped (`InUse`). A Python client drops its key as it is closed. That can block for the same second, and the next client logs in again. A program that ends with a client still open leaves its sessions, as it would a vendor's.

**Tests.** `bugs/cases/s2736_sessions_stay_open.py`. Each case fails without its fix.
