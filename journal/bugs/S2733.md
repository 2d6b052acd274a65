# S2733: a machine whose token takes 400 ms or more for a signature does not rejoin after a restart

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

**Fix.** Signatures wait in one queue for each token (`crates/site/tls/src/pkcs11/queue.rs`). The token is given as many at once as it was last seen to make in a second, from 1 to 8. The newest goes first, since in order of arrival each would be signed just as its handshake gave up. One whose handshake has been dropped leaves the queue. A new session checks its first real signature, and makes no trial.

**Cost.** Up to 64 threads may wait for a token, where 8 did. A token that takes over half a second is given one signature at a time, even if it could make several. After an outage the first signature goes alone.

**Not tried.** 24 neighbours at 150 ms. Dials are not paced, and the probe still signs every 2 s.

**Test.** `a_machine_whose_token_is_slow_rejoins`, in `crates/keybraid/tests/processes/hsm/outages.rs`, which fails without the fix, and the queue's own test.
