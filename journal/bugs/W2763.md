# W2763: a collector saves exports that an expired certificate signed, and its file then fails `audit verify`

**Found by** a model doing a settlement house's work.

**Promise.** TRL14: `--follow` writes signed exports, which can be checked with no network.

**Takes.** A node takes a certificate that ends sooner than its last, as on moving from `bundle`'s 825 days to a short-lived CA. That one then lapses while the collector keeps its connection.

**Steps.** Start `audit export --follow --cursor` for `west`. Give `west` a certificate with 8 s left, by SIGHUP. Put a good one back 12 s after it ends. Run `audit verify --allow-partial --ca` on the file.

**Expected.** It passes, since no entry was lost or altered.

**Got.** Exit 1: "the signature is not good: ... expired", and the trail is called `Broken`. Later good signatures do not mend it. `audit verify --dir` calls the same trail unbroken.

**How often.** 3 of 3, and for two machines by hand. The control, renewed in time, passes. So does a connection that was opened under the short certificate, since that closes.

**Cause, by reading.** The connection is judged by the certificate of its handshake, but each export is signed with the present one. The node signs although that has expired, and the collector saves it and moves its cursor. `signer` in `crates/site/store/src/audit/attest.rs` then rightly refuses it.

**Fix.** A machine whose certificate has expired refuses to export, with 503. A collector tries again, and loses nothing.

**Test.** `bugs/cases/w2763_collector_saves_a_bad_signature.py`.
