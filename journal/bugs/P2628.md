# P2628: while a machine's token is away, revoking any certificate cuts it off from its link devices, and its rekeys end in `shortage`

**Found by** a model testing the operator's tools.

**Promise.** HSM8: rekeys go on over open connections. HSM10 allows changes meanwhile.

**Takes.** One ordinary fault, and an operator's `revoke-cert` during it.

**Steps.** `east` has its key in a token, which hangs. Alice and Bob rekey over open connections, at a third of the links' rate. Run `revoke-cert` for a third application's certificate.

**Expected.** Rekeys go on.

**Got.** `east` draws no more link key. Once its reserves are spent, calls get `shortage`: 50 of 50 after 35 s, with `reserve_s = 5`. A default reserve would last longer. Its only alarm is `hsm-down`, not `no-key`, and `/readyz` gives 200. In a run with a healthy standby, intake stopped too, and no hand-over came in 50 s. It draws again once the token is back.

**How often.** 3 of 3. The control, with `revoke` by name, passes.

**Cause, traced.** Each device's `tls_digest` covers all the revoked certificates (`Loaded`, in `crates/site/config/src/loaded.rs`, and `files.rs`). On any change of it, `crates/site/node/src/engine/devices.rs` calls `redirect`. The new connection needs the token.

**Fix.** `KeepAlive::redirect` keeps the open connection if the address and the machine's own certificate are the same, and the verifier of a new handshake accepts the device's chain under the new trust. Otherwise it is closed at once, as before. That covers every change that alters the digest, such as `replace` or a new CA.

**Cost.** One check of a chain for each device and change. A new certificate of the machine's own still needs the token.

**Not tried.** A hand-over on `hsm-down`, and a gateway's connections to its peers.

**Test.** `a_revocation_leaves_a_machine_its_connections_to_devices`, in `crates/keybraid/tests/processes/hsm/outages.rs`. It fails without the fix. `a_redirect_keeps_only_a_connection_that_it_could_have_opened`, in `crates/site/etsi/tests/client.rs`, has the cases that must close.
