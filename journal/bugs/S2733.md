# S2733: a machine whose token takes 400 ms or more for a signature does not rejoin after a restart

**Known issue.** No fix has landed.

**Found by** a model trying faults from public reports.

**Promise.** HSM1 and HSM9.

**Takes.** Plain use, with a token that signs slowly and one at a time, as a smart card or a TPM does.

**Steps.** In a network of four, move `east`'s key into a token that takes 700 ms. Restart `east`.

**Expected.** Ready in about 14 s. With a quick token the restart takes 21 signatures.

**Got.** Not ready after 100 s and 142 signatures, with `hsm-down` and `no-witnesses`. A rekey is refused. With a standby as well:

| Signature | `/syncedz` passes after |
|---|---|
| 100 ms | 3 s |
| 300 ms | 24 s |
| 400 ms, 700 ms | Not in 60 s, 100 s |

With 24 neighbours at 150 ms, each dial stalled, and all 24 raised `peer-down`.

**How often.** 6 of 6 at 700 ms, others once. The control, at 100 ms, passes.

**Cause.** By reading; the log fits. Eight handshakes (`TURNS`, `crates/site/tls/src/pkcs11/handshake.rs`), the listeners and the probe queue at the token. `QUICK` (`token.rs`) and `HANDSHAKE_LIMIT` (`crates/site/node/src/peers/establish.rs`) allow 3 s, queue included. Abandoned calls are still signed, and redials refill the queue. Each new session adds a trial signature.

**Fix.** Queue inside Keybraid, and drop calls that nobody awaits. Dial only as many peers at once as the measured speed allows. Skip the probe after a recent signature.

**Test.** `bugs/cases/s2733_slow_token_never_rejoins.py`.
