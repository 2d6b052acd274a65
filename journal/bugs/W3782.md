# W3782: a trail records a replacement that nobody made, after its machine's keys have changed

It takes a witness that is down while the node gets a new storage key and certificate, and the old one is revoked. `verify` still exits with 0. The fix of [W2457](W2457.md) brought it, so it is in no release.

**Found by** a model testing that fix, on b8b24627.

**Promise broken.** `docs/storage.md#the-audit-trail`: `replaced` is for a new trail, of a machine that an operator has replaced.

**Steps.** Stop a witness of `west`. Run `storage-key` there, `renew --node west`, and `revoke-cert` for its old certificate. Start the witness.

**Expected** no such entry. **Got** `replaced`, and `verify` says "an operator replaced the machine, whose trail ended with it".

**Control:** it holds if the witness runs on.

**Cause.** `is_predecessors` in `audit/tip.rs` goes by the storage key and the revoked certificate, although the tip names this very trail. By reading, an old disk is then not checked against that tip either, as before the fix.

**Fix.** A tip of this same trail is never a predecessor's, and is checked as any other.

**Cost.** None.

**Test.** `a_machine_with_new_keys_and_the_same_trail_is_no_replacement` in `crates/site/store/tests/audit.rs`. The script, which failed without the fix, holds with it.
