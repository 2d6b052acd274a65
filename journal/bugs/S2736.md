# S2736: each command leaves its session open in the token, so a shell loop uses up a small HSM's sessions

**Found by** a model trying faults from public reports.

**Promise.** HSM1: `keybraid key` takes a URI. PKCS#11 asks for a `C_Finalize` after each `C_Initialize`.

**Takes.** Plain use, with a token that learns of a process's end only by a timeout. Users of one common USB HSM report 16 sessions, each kept for 30 s.

**Steps.** With a token that has 16 sessions for all its users, run `request` once, and then `keybraid key new` again and again.

**Expected.** Each is served.

**Got.** The sixteenth fails: "OpenSession failed with SessionCount". In a trace of three calls, the module saw three each of `C_Initialize`, `C_OpenSession` and `C_Login`, and no `C_CloseSession`, `C_Logout` or `C_Finalize`. A Python client that leaves `with` and exits does the same.

**How often.** 3 of 3, with my own module's limit. The control, where the token takes its sessions back, passes.

**Cause, traced.** Sessions stay in `Module::idle` (`crates/site/tls/src/pkcs11/token.rs`), and `exit_without_destructors` (`crates/site/node/src/command.rs`) also skips the module's own tidying.

**Fix.** Before exit, if no call is overdue, close the sessions and finalise, on a thread with a short limit.

**Elsewhere.** By reading, a failing node that restarts each second does this too, and can shut out other machines that share the token.
