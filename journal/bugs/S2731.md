# S2731: eight calls that an outage has left waiting keep a machine from its token after that is back

**Found by** a model trying faults from public reports.

**Promise.** HSM9: it carries on by itself when the token is back.

**Takes.** One ordinary fault: the way to a network HSM drops packets, so calls made meanwhile wait for TCP, about 15 minutes.

**Steps.** Move `east`'s key into a token. For 45 s, have each signature that begins wait for 15 minutes. Answer later ones at once. No application calls meanwhile.

**Expected.** New connections work again.

**Got.** None does in the next 20 s: "the token does not answer". The machine no longer calls the module at all, although `node --check` passes. `/healthz` gives 200, so no supervisor restarts it. Once, just after a new certificate, 10 s of outage was enough.

**How often.** 5 of 5. The control, where the lost calls fail when the token is back, passes. With p11-kit's real client, a frozen server and a new one at its address, the machine also stayed out until the old one was killed.

**Cause, traced.** `call` in `crates/site/tls/src/pkcs11/token.rs` refuses everything while `MAX_OVERDUE` calls are unfinished. The machine's own probes use up all eight. Also, one waiting call holds `in_use`, so `finalise` never runs.

**Fix.** Only the calls that are overdue since the module last answered count. Past eight of them, one trial goes through after a wait that grows by a second each time. A module holds 512 threads at most.

**Test.** `bugs/cases/s2731_lost_calls_shut_out_a_token_that_is_back.py`.
